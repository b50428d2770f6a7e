// Prints each message of a channel, through ioredis at its default settings.

import { Redis } from "ioredis";

const [address, channel] = process.argv.slice(2);
const feed = new Redis(`redis://${address}`);
feed.on("error", () => {}); // It connects and subscribes again by itself.
feed.on("message", (_, message) => console.log(message));
await feed.subscribe(channel);
