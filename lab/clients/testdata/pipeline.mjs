// Sends one batch through ioredis or node-redis at their default settings, and ignores the replies.

import { Redis } from "ioredis";
import { createClient } from "redis";

const [library, address, batch, ...lines] = process.argv.slice(2);
const url = `redis://${address}`;
const commands = lines.map((line) => line.split(" "));
let sent;
if (library === "ioredis") {
  const tutti = new Redis(url);
  const named = commands.map(([name, ...args]) => [name.toLowerCase(), ...args]);
  sent = (batch === "transaction" ? tutti.multi(named) : tutti.pipeline(named)).exec();
} else {
  const tutti = await createClient({ url }).connect();
  const multi = tutti.multi();
  for (const [name, ...args] of commands) multi[name](...args);
  sent = batch === "transaction" ? multi.exec() : multi.execAsPipeline();
}
await sent.catch(() => {});
process.exit();
