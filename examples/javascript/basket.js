// A basket on ioredis, through a gateway: seats of any rows and standing room, within a limit for each fan.
//
//   npm install && node basket.js 127.0.0.1:6379

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Redis, ReplyError } from "ioredis";

const HOLD_MS = 10 * 60 * 1000;
const LIMIT = 6;
// Tutti keeps a reply for two minutes. After that a repeat is a new request, and a cancel proves nothing.
const RETRY_MS = 30_000;
const CANCEL_MS = 90_000;

/** @typedef {(string | number)[]} Clause */

/** The step may have been made. Repeat it until it is answered, and meanwhile void no payment. */
export class OutcomeUnknown extends Error {}

/**
 * Applies all the clauses, once. Or it changes nothing, and gives the clause that failed or throws a ReplyError.
 * Or it throws OutcomeUnknown.
 * @param {Redis} tutti
 * @param {Clause[]} clauses
 * @returns {Promise<Clause | null>}
 */
export async function submit(tutti, clauses) {
  // The request's key has the tag of the first seat, which saves writes.
  const [request, sent] = [`request:${clauses[0][1]}:${randomUUID()}`, performance.now()];
  let reply;
  for (let isFirst = true; !reply; isFirst = false) {
    try {
      reply = await tutti.call("CAS.DO", [request, ...clauses.flat()]);
    } catch (error) {
      const isLasting = error instanceof ReplyError && !/^(TIMEOUT|NOTAPPLIED)/.test(error.message);
      if (isLasting && isFirst) throw error;
      await sleep(100);
      // The error of one copy says nothing of the others.
      if (isLasting || performance.now() > sent + RETRY_MS) reply = await cancel(tutti, request, sent);
    }
  }
  const [applied, failed] = /** @type {number[]} */ (reply).map(Number); // A client may give numbers as text.
  return applied ? null : clauses[failed - 1];
}

/**
 * Gives the reply of a request that has run. Or it sees to it that no copy will, and throws a ReplyError.
 * @param {Redis} tutti
 * @param {string} request
 * @param {number} sent
 * @returns {Promise<unknown>}
 */
async function cancel(tutti, request, sent) {
  const reply = await tutti.call("CAS.CANCEL", request).catch((cause) => {
    throw new OutcomeUnknown("the request may have applied, so repeat the step", { cause });
  });
  if (reply) return reply;
  if (performance.now() > sent + CANCEL_MS) throw new OutcomeUnknown("the request's reply may have ended, so repeat the step");
  throw new ReplyError("CANCELLED the request has not applied, and never will");
}

/** Each step is one write, and gives the clause that failed, if any. After an error, repeat the step. */
export class Basket {
  /**
   * @param {Redis} tutti
   * @param {string} fan
   * @param {string[]} seats
   * @param {string} floor a pool, with a {hash tag}
   * @param {number} standing
   */
  constructor(tutti, fan, seats, floor, standing) {
    this.tutti = tutti;
    this.id = randomUUID();
    const limit = `limit:{${fan}}`;
    this.takes = [["TAKE", limit, `${limit}:${this.id}`, seats.length + standing, "MAX", LIMIT]];
    if (standing) this.takes.push(["TAKE", floor, `${floor}:${this.id}`, standing]);
    this.claims = this.takes.map((take) => take[2]);
    // A claim does not show whether it has been bought, so the basket has a key that does, like a seat.
    this.keys = [...seats, `basket:{${fan}}:${this.id}`];
    this.isHeld = this.keys.map((key) => ["IFEQ", key, `hold:${this.id}`]);
  }

  hold() {
    const isFree = this.keys.map((key) => ["IFVER", key, 0]);
    const holds = this.keys.map((key) => ["SET", key, `hold:${this.id}`, "PX", HOLD_MS]);
    const takes = this.takes.map((take) => [...take, "PX", HOLD_MS]);
    return this.#reach(["hold", "sold"], [...isFree, ...holds, ...takes]);
  }

  extend() {
    return submit(this.tutti, [...this.isHeld, ...[...this.keys, ...this.claims].map((key) => ["PEXPIRE", key, HOLD_MS])]);
  }

  confirm() {
    const sales = this.keys.map((key) => ["SET", key, `sold:${this.id}`]);
    return this.#reach(["sold"], [...this.isHeld, ...sales, ...this.claims.map((claim) => ["PERSIST", claim])]);
  }

  release() {
    return submit(this.tutti, [...this.isHeld, ...[...this.keys, ...this.claims].map((key) => ["DEL", key])]);
  }

  /**
   * A step that is refused has succeeded all the same if an earlier call has brought the basket to one of the states.
   * @param {string[]} states
   * @param {Clause[]} clauses
   * @returns {Promise<Clause | null>}
   */
  async #reach(states, clauses) {
    try {
      const failed = await submit(this.tutti, clauses);
      return failed && (await this.#isIn(states)) ? null : failed;
    } catch (error) {
      if (error instanceof ReplyError && (await this.#isIn(states))) return null;
      throw error;
    }
  }

  /** @param {string[]} states */
  async #isIn(states) {
    // A client's keyPrefix would apply to GET, but not to the CAS.DO that wrote the key.
    const reply = await this.tutti.call("CAS.GET", this.keys.at(-1)).catch((cause) => {
      throw new OutcomeUnknown("an earlier call may have made this step, so repeat it", { cause });
    });
    const [[value]] = /** @type {string[][]} */ (reply);
    return states.some((state) => value === `${state}:${this.id}`);
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  // With these, ioredis sends no command again, and none after it has timed out.
  const tutti = new Redis(`redis://${process.argv[2]}`, { commandTimeout: 5000, maxRetriesPerRequest: 0, enableOfflineQueue: false });
  await once(tutti, "ready");
  const gig = randomUUID();
  const floor = `{${gig}:floor}`;
  await tutti.call("POOL.SET", floor, 5);

  /** @type {(fan: string, rows: number[], standing: number) => Basket} */
  const basket = (fan, rows, standing) => new Basket(tutti, `${gig}:${fan}`, rows.map((row) => `{${gig}:row${row}}:1`), floor, standing);
  /** @type {(what: string, failed: Clause | null) => void} */
  const say = (what, failed) => console.log(`${what}: ${failed ? `no, at ${failed[0]}` : "yes"}`);

  const [ann, bob] = [basket("ann", [7, 9], 3), basket("bob", [8], 4)];
  say("Ann holds two rows and three places", await ann.hold());
  say("Ann goes past her limit", await basket("ann", [1, 2], 0).hold());
  say("Cy wants one of her seats", await basket("cy", [6, 7], 0).hold());
  say("Bob wants four places", await bob.hold());
  say("Ann lets go", await ann.release());
  say("Bob tries again", await bob.hold());
  say("Bob gets more time", await bob.extend());
  say("Bob buys", await bob.confirm());
  say("Bob clicks on Buy again", await bob.confirm());
  say("Bob lets go after all", await bob.release());
  console.log("Places in all, held and sold:", .../** @type {number[]} */ (await tutti.call("POOL.GET", floor)));
  tutti.disconnect();
}
