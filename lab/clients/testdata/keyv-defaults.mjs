// Sets one key with Keyv at its defaults, and prints what a read of many keys says of it.
// @ts-check
import assert from "node:assert/strict";
import KeyvRedis from "@keyv/redis";
import { Keyv } from "keyv";

const keyv = new Keyv(new KeyvRedis(`redis://${process.argv[2]}`));
while (!(await keyv.set("seat0", "ann")));
assert.equal(await keyv.get("seat0"), "ann");
const [first] = await keyv.getMany(Array.from({ length: 300 }, (_, i) => `seat${i}`));
console.log(first);
await keyv.disconnect();
