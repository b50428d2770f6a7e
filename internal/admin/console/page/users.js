// What each user takes, beside its limits.

import {$, h, fill, bar, short, bytes, count} from './dom.js';

/**
 * @typedef {{memory: number, writes: number}} Use
 * @typedef {{name: string, use?: Use, max_memory?: number, max_writes?: number}} User
 */

const listed = 8;

/**
 * nearness is how much of its nearer limit a user takes, or zero if it has none.
 * @param {User} user
 * @returns {number}
 */
const nearness = ({use, max_memory = Infinity, max_writes = Infinity}) => Math.max(use.memory / max_memory, use.writes / max_writes);

/**
 * @param {User} user
 * @returns {HTMLElement}
 */
function describe(user) {
  const {name, use, max_memory, max_writes} = user, near = nearness(user);
  return h(near >= 0.9 ? 'div.user.warn' : 'div.user.cool',
    h('b', name),
    h('p.pair.dim',
      h('span', bytes(use.memory), max_memory && ` of ${bytes(max_memory)}`),
      h('span', short(use.writes), max_writes && ` of ${short(max_writes)}`, ' writes/s')),
    (max_memory || max_writes) && bar(Math.min(near, 1)));
}

/**
 * drawUsers shows those that are nearest to a limit, and then the largest.
 * @param {User[]} users
 */
export function drawUsers(users) {
  const counted = users.filter(user => user.use).sort((a, b) => nearness(b) - nearness(a) || b.use.memory - a.use.memory);
  $('sharing').hidden = !counted.length;
  fill($('users'), counted.slice(0, listed).map(describe), counted.length > listed && h('p.dim', `And ${count(counted.length - listed, 'other')}.`));
}
