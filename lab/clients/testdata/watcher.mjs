// Takes the steps of a transaction through ioredis at its default settings. A line in is a step and a
// key, and a line out is JSON.

import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";

const [address, kind] = process.argv.slice(2);
const url = `redis://${address}`;
const tutti = kind === "cluster" ? new Cluster([url]) : new Redis(url);
tutti.on("error", () => {});
const steps = {
  watch: (key) => tutti.watch(key),
  unwatch: () => tutti.unwatch(),
  // A transaction that only reads the key goes to its node, and ends the watch there.
  giveUp: (key) => tutti.multi().get(key).exec(),
  get: (key) => tutti.get(key),
  // This reads some other key, and waits until any redirect has had its effect.
  elsewhere: async () => {
    await tutti.get("another");
    await new Promise((resolve) => tutti.refreshSlotsCache(resolve));
  },
  buyUnbatched: (key) => Promise.allSettled([tutti.multi({ pipeline: false }), tutti.set(key, "ann"), tutti.exec()]).then(() => {}),
  buy: (key) => tutti.multi().set(key, "ann").exec(),
};
for await (const line of createInterface(process.stdin)) {
  const [step, key] = line.split(" ");
  const result = await steps[step](key).then((reply) => ({ reply }), (error) => ({ error: error.message }));
  console.log(JSON.stringify(result));
}
process.exit();
