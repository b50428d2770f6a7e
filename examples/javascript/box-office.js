// A box office on ioredis: hold a group of seats, then confirm or release it.
//
//   npm install && node box-office.js 127.0.0.1:7379
//
// Every step is safe to send twice. docs/clients.md says why, and explains the settings.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Cluster, Command, ReplyError } from "ioredis";

const HOLD_MS = 10 * 60 * 1000;
const GIVE_UP_MS = 30 * 1000;
const SETTINGS = { slotsRefreshTimeout: 500, redisOptions: { commandTimeout: 500, connectTimeout: 500 } };

/** Sells seats. The seats of one hold must share a {hash tag}. */
export class BoxOffice {
  #tutti;

  constructor(addresses, settings = SETTINGS) {
    this.#tutti = new Cluster(addresses, settings);
    this.#tutti.on("error", (error) => console.error(error.message));
  }

  /** Takes all the seats for an order, whose id must be unique, or returns null. */
  async hold(order, seats) {
    const version = await this.#swap(seats, 0, `hold:${order}`, "PX", HOLD_MS);
    return version && { order, seats, version };
  }

  /** Makes a hold permanent, or returns false if it has ended. */
  async confirm({ order, seats, version }) {
    return Boolean(await this.#swap(seats, version, `sold:${order}`));
  }

  /** Frees the seats, unless the hold has ended. */
  async release({ seats, version }) {
    await this.#send("CAS.DEL", seats.flatMap((seat) => [seat, version]));
  }

  close() {
    this.#tutti.disconnect();
  }

  async #swap(seats, version, value, ...expiry) {
    const written = await this.#send("CAS.SET", [...seats.flatMap((seat) => [seat, version, value]), ...expiry]);
    if (written) return written;
    // What refused this request may be an earlier copy of it.
    const [[found, current]] = await this.#send("CAS.GET", [seats[0]]);
    return found === value ? current : null;
  }

  async #send(name, args) {
    for (const deadline = Date.now() + GIVE_UP_MS; ; await sleep(50)) {
      const command = new Command(name, args, { replyEncoding: "utf8" });
      // ioredis would send a command that it does not know to a random node.
      command.getKeys = () => [args[0]];
      try {
        return await this.#tutti.sendCommand(command);
      } catch (error) {
        const passing = !(error instanceof ReplyError) || error.message.startsWith("TIMEOUT");
        if (!passing || Date.now() > deadline) throw error;
        // A timeout alone does not make ioredis look for a new leader.
        this.#tutti.refreshSlotsCache();
      }
    }
  }
}

async function main() {
  const office = new BoxOffice(process.argv[2].split(","));
  const show = randomUUID();
  const [one, two, three] = [1, 2, 3].map((seat) => `{${show}:row7}:${seat}`);
  const say = (what, result) => {
    console.log(`${what}: ${result ? "yes" : "no"}`);
    return result;
  };

  const ann = say("Ann holds seats 1 and 2", await office.hold("ann-1", [one, two]));
  say("Bob holds seats 2 and 3", await office.hold("bob-1", [two, three]));
  await office.release(ann);
  const bob = say("Ann lets go, and Bob tries again", await office.hold("bob-2", [two, three]));
  say("Bob buys", await office.confirm(bob));
  say("Ann buys after all", await office.confirm(ann));
  office.close();
}

if (process.argv[1] === fileURLToPath(import.meta.url)) await main();
