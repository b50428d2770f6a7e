// A box office on ioredis that talks to the nodes without a gateway. docs/clients.md explains it.

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command, ReplyError } from "ioredis";

const HOLD_MS = 10 * 60 * 1000;
const GIVE_UP_MS = 30 * 1000;
const SETTINGS = { slotsRefreshTimeout: 500, redisOptions: { commandTimeout: 500, connectTimeout: 500 } };

const isPassing = (error) => !(error instanceof ReplyError) || /^(TIMEOUT|NOTAPPLIED)/.test(error.message);

/** Sells seats. The seats of one hold must share a {hash tag}. */
export class BoxOffice {
  #tutti;

  constructor(addresses, settings = SETTINGS) {
    this.#tutti = new Cluster(addresses, settings);
    this.#tutti.on("error", (error) => console.error(error.message));
  }

  /** Takes all the seats for an order, whose id must be unique, or returns null. */
  async hold(order, seats) {
    const key = `order:${seats[0]}:${order}`; // The seat gives the key its hash tag.
    const opened = (await this.#swap([key], 0, "open", "PX", HOLD_MS)) ?? (await this.#find([key], "open"));
    let version = null;
    if (opened) {
      version = await this.#swap(seats, 0, `hold:${order}`, key, opened, "held", "PX", HOLD_MS).catch(async (error) => {
        // After an error such as OOM the order is withdrawn. If that is refused, another copy has won.
        if (isPassing(error) || (await this.#send("CAS.DEL", [key, opened]))) throw error;
        return null;
      });
      if (!version) await this.#swap([key], opened, "closed", "PX", HOLD_MS);
    }
    version ??= await this.#find(seats, `hold:${order}`);
    return version && { order, seats, version };
  }

  /** Makes a hold permanent, or returns false if it has ended. */
  async confirm({ order, seats, version }) {
    const sold = `sold:${order}:${version}:${seats.length}`;
    return Boolean((await this.#swap(seats, version, sold)) ?? (await this.#find(seats, sold)));
  }

  /** Frees the seats, unless the hold has ended. */
  async release({ seats, version }) {
    await this.#send("CAS.DEL", seats.flatMap((seat) => [seat, version]));
  }

  close() {
    this.#tutti.disconnect();
  }

  #swap(seats, version, value, ...more) {
    return this.#send("CAS.SET", [...seats.flatMap((seat) => [seat, version, value]), ...more]);
  }

  /** What refused a step may be another copy of it. Then every seat has its value, from one write. */
  async #find(seats, value) {
    const found = await this.#send("CAS.GET", seats);
    const [[, current]] = found;
    return found.every((seat) => seat[0] === value && seat[1] === current) ? current : null;
  }

  async #send(name, args) {
    for (const deadline = Date.now() + GIVE_UP_MS; ; await sleep(50)) {
      const command = new Command(name, args, { replyEncoding: "utf8" });
      // ioredis would send a command that it does not know to a random node.
      command.getKeys = () => [args[0]];
      try {
        return await this.#tutti.sendCommand(command);
      } catch (error) {
        if (!isPassing(error) || Date.now() > deadline) throw error;
        // A timeout alone does not make ioredis look for a new leader.
        this.#tutti.refreshSlotsCache();
      }
    }
  }
}
