// A box office on ioredis, through a gateway: hold a group of seats, or the best that are left, then extend, confirm or release it.
//
//   npm install && node box-office.js 127.0.0.1:6379

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { Redis, ReplyError } from "ioredis";

const HOLD_MS = 10 * 60 * 1000;
const BEST = readFileSync(new URL("../../client/seating/best.lua", import.meta.url), "utf8");

/** @typedef {{ order: string, seats: string[], version: number }} Hold */

/**
 * With the first version and the count in it, this value can come only from this very hold.
 * @type {(state: string, hold: Hold) => string}
 */
const marked = (state, { order, version, seats }) => `${state}:${order}:${version}:${seats.length}`;

/** Gives a reply, or else an error such as OOM, after which no earlier copy of the request may apply. */
async function outcome(request) {
  try {
    return [await request, null];
  } catch (error) {
    if (!(error instanceof ReplyError) || /^(TIMEOUT|NOTAPPLIED)/.test(error.message)) throw error;
    return [null, error];
  }
}

/** Sells the seats of one block, whose name has a {hash tag}. After an error, repeat the step. */
export class BoxOffice {
  constructor(address, block, rows, rowSeats) {
    this.block = block;
    this.rows = rows;
    this.rowSeats = rowSeats;
    /** @type {Redis & { holdBest?: (...args: (string | number)[]) => Promise<number[] | null> }} */
    this.tutti = new Redis(address, { scripts: { holdBest: { lua: BEST } } });
  }

  seat(row, number) {
    return `${this.block}:${row}:${number}`;
  }

  /** Takes all the seats for an order, whose id must be unique, or returns null. */
  async hold(order, seats) {
    const opened = await this.#open(order);
    let [version, failure] = [null, null];
    if (opened) {
      [version, failure] = await outcome(this.#swap(seats, 0, `hold:${order}`, this.#orderKey(order), opened, "held", "PX", HOLD_MS));
      if (!version) await this.#close(order, opened, failure);
    }
    version ??= await this.#find(seats, `hold:${order}`);
    if (failure && !version) throw failure;
    return version && { order, seats, version };
  }

  /** Takes the best adjacent seats that are free, or returns null. An order that has been used throws ORDERUSED. */
  async holdBest(order, count) {
    const { block, rows, rowSeats } = this;
    const opened = await this.#open(order);
    // This version tells the script which searches, made for other fans, are recent enough to answer this one.
    const [[, searched]] = await this.#read([block]);
    const ask = () => this.tutti.holdBest(2, block, this.#orderKey(order), rows, rowSeats, count, `hold:${order}`, HOLD_MS, searched, opened);
    let [best, failure] = await outcome(ask());
    if (!best && opened && !(await this.#close(order, opened, failure))) best = await ask(); // Another copy of the request may just have found seats.
    else if (failure) throw failure;
    if (!best) return null;
    const [row, first, version] = best;
    return { order, seats: Array.from({ length: count }, (_, i) => this.seat(row, first + i)), version };
  }

  /**
   * Makes a hold last that long from now, or returns false if it has ended.
   * @param {Hold} hold
   */
  extend(hold, ms = HOLD_MS) {
    return this.#whileHeld(hold, (version) => this.#swap(hold.seats, version, marked("hold", hold), "PX", ms));
  }

  /**
   * Makes a hold permanent, or returns false if it has ended.
   * @param {Hold} hold
   */
  async confirm(hold) {
    const sold = marked("sold", hold);
    try {
      return (await this.#whileHeld(hold, (version) => this.#swap(hold.seats, version, sold))) || Boolean(await this.#find(hold.seats, sold));
    } catch (cause) {
      // Even NOTAPPLIED may be the answer to a read, or to a second copy that ioredis has sent.
      throw new Error("the seats may have been sold, so repeat the step", { cause });
    }
  }

  /**
   * Frees the seats, unless the hold has ended.
   * @param {Hold} hold
   */
  async release(hold) {
    await this.#whileHeld(hold, (version) => this.tutti.call("CAS.DEL", ...hold.seats.flatMap((seat) => [seat, version])));
  }

  /**
   * Tries a write at the hold's version, which each extension changes, until it applies or the hold has ended.
   * @param {Hold} hold
   * @param {(version: number) => Promise<unknown>} write
   */
  async #whileHeld(hold, write) {
    let { version } = hold;
    while (version && !(await write(version))) version = await this.#find(hold.seats, marked("hold", hold));
    return Boolean(version);
  }

  #orderKey(order) {
    return `order:${this.block}:${order}`;
  }

  /** Returns the version that a hold must name, or 0 if the order has been used. It never comes back, so a late copy takes nothing. */
  async #open(order) {
    const key = this.#orderKey(order);
    return (await this.#swap([key], 0, "open", "PX", HOLD_MS)) ?? (await this.#find([key], "open")) ?? 0;
  }

  /** Sees to it that no copy of a refused hold, which may still be on its way, takes seats later. */
  #close(order, opened, failure) {
    // An error was no answer, so a repeat of the step may open the order afresh.
    if (failure) return this.tutti.call("CAS.DEL", this.#orderKey(order), opened);
    return this.#swap([this.#orderKey(order)], opened, "closed", "PX", HOLD_MS);
  }

  #swap(seats, version, value, ...more) {
    return /** @type {Promise<number | null>} */ (this.tutti.call("CAS.SET", ...seats.flatMap((seat) => [seat, version, value]), ...more));
  }

  /** @param {string[]} keys */
  #read(keys) {
    return /** @type {Promise<[value: string | null, version: number][]>} */ (this.tutti.call("CAS.GET", ...keys));
  }

  /** What refused a step may be another copy of it. Then every seat has its value, from one write. */
  async #find(seats, value) {
    const found = await this.#read(seats);
    const [[, current]] = found;
    return found.every((seat) => seat[0] === value && seat[1] === current) ? current : null;
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const office = new BoxOffice(process.argv[2], `{${randomUUID()}:stalls}`, 2, 4);
  const [one, two, three] = [1, 2, 3].map((number) => office.seat(1, number));
  const say = (what, result) => {
    console.log(`${what}: ${result ? "yes" : "no"}`);
    return result;
  };

  const ann = say("Ann holds seats 1 and 2", await office.hold("ann-1", [one, two]));
  say("Bob holds seats 2 and 3", await office.hold("bob-1", [two, three]));
  await office.release(ann);
  const bob = say("Ann lets go, and Bob tries again", await office.hold("bob-2", [two, three]));
  say("Bob gets more time", await office.extend(bob));
  say("Bob buys", await office.confirm(bob));
  say("Ann buys after all", await office.confirm(ann));
  const cy = say("Cy holds the best two that are left", await office.holdBest("cy-1", 2));
  say("Cy buys", await office.confirm(cy));
  say("Di finds two together as well", await office.holdBest("di-1", 2));
  office.tutti.disconnect();
}
