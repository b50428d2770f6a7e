// @ts-check
// Prints the key and the value of each entry of a feed, through ioredis at its default settings, or through the package redis-streams-broker.

import { Redis } from "ioredis";
import broker from "redis-streams-broker";

/** @typedef {[id: string, fields: string[]]} Entry */

const [library, address, stream, group] = process.argv.slice(2);
const tutti = new Redis(`redis://${address}`);
tutti.on("error", () => {}); // It connects again by itself, and repeats the command.

if (library === "redis-streams-broker") {
  const joined = await new broker.StreamChannelBroker(tutti, stream).joinConsumerGroup(group, "$");
  /** @param {{payload: any, markAsRead: () => Promise<boolean>}[]} entries */
  const print = async entries => {
    for (const entry of entries) {
      console.log(entry.payload.key, entry.payload.value);
      await entry.markAsRead();
    }
    return 100;
  };
  await joined.subscribe("me", print, 200, 100, "feed", true);
} else {
  for (;;) {
    const read = /** @type {[string, Entry[]][] | null} */ (await tutti.xreadgroup("GROUP", group, "me", "COUNT", 100, "BLOCK", 200, "STREAMS", stream, ">"));
    const entries = read?.[0][1] ?? /** @type {Entry[]} */ ((await tutti.xautoclaim(stream, group, "me", 300, "0"))[1]);
    for (const [id, fields] of entries) {
      console.log(fields[1], fields[3]);
      await tutti.xack(stream, group, id);
    }
  }
}
