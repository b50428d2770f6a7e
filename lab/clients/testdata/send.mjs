// Sends commands through ioredis or node-redis at their default settings. A line in is a command, and
// a line out is JSON.

import { createInterface } from "node:readline";
import { Redis } from "ioredis";
import { createClient } from "redis";

const [library, address] = process.argv.slice(2);
const url = `redis://${address}`;
const ignore = () => {};
let send;
if (library === "ioredis") {
  const tutti = new Redis(url);
  tutti.on("error", ignore);
  send = (words) => tutti.call(...words);
} else {
  const tutti = await createClient({ url }).on("error", ignore).connect();
  send = (words) => tutti.sendCommand(words);
}
for await (const line of createInterface(process.stdin)) {
  const result = await send(line.split(" ")).then((reply) => ({ reply }), (error) => ({ error: error.message }));
  console.log(JSON.stringify(result));
}
process.exit();
