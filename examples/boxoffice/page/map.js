// The map of the hall, which can be used with a mouse, a finger or the keyboard.
import {$, describe, hall, onSingleClick, pause} from './common.js';

/** @import {Frame, Hold} from './common.js' */
/** @typedef {{circle: SVGElement, x: number, y: number, ticket: Hold}} Seat */

/** @type {Seat[]} in the order of a frame's letters */
const seats = [];
/** @type {Record<string, string>} */
const states = {f: 'free', h: 'held', s: 'sold'};
let letters = '';

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} text
 * @returns {SVGElement}
 */
function shape(tag, attributes, text = '') {
  const element = /** @type {any} */ (document.createElementNS($('hall').namespaceURI, tag));
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

/** @param {(ticket: Hold) => Promise<void>} choose is called when a seat is chosen */
export function drawHall(choose) {
  // The blocks fan out round the stage, in two tiers of three.
  hall.Blocks.forEach((block, index) => {
    const front = 430 + Math.floor(index / 3) * 310;
    const middle = (index % 3 - 1) * 0.49;
    const width = middle === 0 ? 0.6 : 0.3; // in radians
    /** @type {(row: number, share: number) => {x: number, y: number}} */
    const at = (row, share) => {
      const [radius, angle] = [front + row * 22, middle + (share - 0.5) * width];
      return {x: radius * Math.sin(angle), y: radius * Math.cos(angle)};
    };
    $('hall').append(shape('text', {y: front + 4, transform: `rotate(${-middle * 180 / Math.PI})`}, `${block.Title} £${block.Price}`));
    for (let row = 1; row <= block.Rows; row++) {
      for (const share of middle === 0 ? [-0.033, 1.033] : []) {
        $('hall').append(shape('text', {...at(row, share), class: 'row', 'aria-hidden': 'true'}, String(row)));
      }
      for (let number = 1; number <= block.RowSeats; number++) {
        const {x, y} = at(row, (number - 0.5) / block.RowSeats);
        const ticket = {Block: index, Row: row, First: number, Count: 1};
        const circle = shape('circle', {id: idOf(ticket), cx: x, cy: y, r: 6, role: 'button', tabindex: -1});
        circle.append(shape('title', {}, describe(ticket)));
        $('hall').append(circle);
        seats.push({circle, x, y, ticket});
      }
    }
  });
  for (const seat of seats) {
    const act = () => {
      seat.circle.classList.add('asked');
      choose(seat.ticket).then(() => seat.circle.classList.remove('asked'));
    };
    onSingleClick(seat.circle, act);
    seat.circle.onkeydown = event => onKey(event, seat, act);
  }
  $('zoom').onclick = () => zoom(!document.body.classList.contains('zoomed'));
  zoom(matchMedia('(max-width: 760px), (pointer: coarse)').matches);
}

/** @param {Hold} ticket */
function idOf({Block, Row, First}) {
  return `seat-${Block}-${Row}-${First}`;
}

/** @param {boolean} isClose */
function zoom(isClose) {
  document.body.classList.toggle('zoomed', isClose);
  $('zoom').textContent = isClose ? 'Whole hall' : 'Zoom in';
  showBlock($('block').value);
}

/** @param {string} block its number, or anything else for the floor */
export function showBlock(block) {
  const index = block in hall.Blocks ? Number(block) : 1;
  const circle = $(idOf({Block: index, Row: 2, First: Math.ceil(hall.Blocks[index].RowSeats / 2), Count: 1}));
  makeTabStop(circle);
  circle.scrollIntoView({block: 'center', inline: 'center'});
}

/**
 * The whole map is one stop for the Tab key.
 * @param {SVGElement} circle
 */
function makeTabStop(circle) {
  $('hall').querySelector('[tabindex="0"]')?.setAttribute('tabindex', '-1');
  circle.tabIndex = 0;
}

/**
 * @param {KeyboardEvent} event
 * @param {Seat} from
 * @param {() => void} choose
 */
function onKey(event, from, choose) {
  const direction = {ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1]}[event.key];
  if (!direction && event.key !== 'Enter' && event.key !== ' ') return;
  event.preventDefault();
  if (!direction) return event.repeat || choose();

  // Rows are arcs round the stage, so "down" is away from it.
  const radius = Math.hypot(from.x, from.y);
  let [next, least] = [from, Infinity];
  for (const seat of seats) {
    const along = (Math.atan2(seat.x, seat.y) - Math.atan2(from.x, from.y)) * radius;
    const back = Math.hypot(seat.x, seat.y) - radius;
    const ahead = along * direction[0] + back * direction[1];
    const distance = ahead + (direction[0] ? 100 * Math.abs(back) : Math.abs(along));
    if (ahead > 1 && distance < least) [next, least] = [seat, distance];
  }
  makeTabStop(next.circle);
  next.circle.focus();
}

/**
 * @param {Hold[]} held
 * @param {Hold[]} bought
 */
export function markMine(held, bought) {
  const mine = new Set([...held, ...bought].map(idOf)), paid = new Set(bought.map(idOf));
  for (const {circle} of seats) {
    circle.classList.toggle('mine', mine.has(circle.id));
    circle.classList.toggle('paid', paid.has(circle.id));
  }
}

/** @param {Frame} frame */
function drawFrame(frame) {
  seats.forEach(({circle, ticket}, i) => {
    if (frame.Seats[i] !== letters[i]) {
      circle.classList.remove(...Object.keys(states));
      circle.classList.add(frame.Seats[i]);
      circle.firstChild.textContent = `${describe(ticket)}, ${states[frame.Seats[i]]}`;
    }
  });
  letters = frame.Seats;
  for (const [letter, id] of Object.entries(states)) {
    $(id).textContent = (letters.split(letter).length - 1).toLocaleString('en');
  }
  $('standing').textContent = `${hall.Floor.Title} £${hall.Floor.Price}: ${frame.Standing} left`;
  $('recorded').textContent = frame.Recorded.toLocaleString('en');
  $('refused').textContent = frame.Refused.toLocaleString('en');
  $('refusals').hidden = frame.Refused === 0;
  drawStatus(frame.Stale ? 'Out of date' : 'Live');
}

/** @param {string} status */
function drawStatus(status) {
  if ($('status').textContent !== status) $('status').textContent = status;
  document.body.classList.toggle('live', status === 'Live');
}

export async function followHall() {
  for (;; await pause(200)) {
    try {
      const response = await fetch('frame', {signal: AbortSignal.timeout(3000)});
      drawFrame(await response.json());
    } catch {
      if (letters) drawStatus('Reconnecting');
    }
  }
}
