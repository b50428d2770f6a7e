// Takes the steps of a purchase through a JavaScript library. buyers_test.go describes them.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * @typedef {object} Buyer
 * @property {(key: string) => Promise<unknown>} watch
 * @property {(key: string) => Promise<unknown>} get
 * @property {(key: string) => Promise<unknown>} [count]
 * @property {(key: string) => Promise<unknown>} [tally]
 * @property {(keys: string) => Promise<unknown>} mget
 * @property {(keys: string) => Promise<unknown>} del
 * @property {() => Promise<unknown>} [scan]
 * @property {(script: string) => Promise<unknown>} [eval]
 * @property {(key: string) => Promise<unknown>} [fill]
 * @property {(key: string) => Promise<string>} series
 * @property {(words: string) => Promise<unknown>} send takes them with commas between
 * @property {() => Promise<unknown>} size
 * @property {(key: string, fan: string) => Promise<unknown>} buy gives null if the transaction did not apply
 */

/** @typedef {{careful?: boolean, timeout?: number, name?: string, factory?: boolean, nameless?: boolean}} Options */

const [library, address, kind] = process.argv.slice(2);
const addresses = address.split(",").map((each) => ({ host: each.split(":")[0], port: Number(each.split(":")[1]) }));
const urls = address.split(",").map((each) => `redis://${each}`);
const ignore = () => {};
const fillers = Array.from({ length: 100 }, (_, i) => String(i).padStart(1000, "0"));

const pieces = Array.from({ length: 40 }, (_, i) => `${i},`);

/**
 * Starts a write for each piece, with pauses in which the library may change its connection, and awaits none until the end.
 * @type {(append: (piece: string) => Promise<unknown>) => Promise<string>}
 */
async function unawaited(append) {
  const marks = [];
  for (const piece of pieces) {
    marks.push(append(piece).then(() => "1", () => "0"));
    await sleep(1);
  }
  return (await Promise.all(marks)).join("");
}

/** @type {(options: Options) => Promise<Buyer>} */
async function openIoredis({ name, careful, timeout, nameless }) {
  const redisOptions = { connectionName: name, commandTimeout: timeout, disableClientInfo: nameless, ...(careful && { maxRetriesPerRequest: 0, enableOfflineQueue: false }) };
  /** @type {typeof import("ioredis")} */
  const { Cluster, Redis } = await import(library);
  const tutti = kind === "cluster" ? new Cluster(urls, { redisOptions }) : new Redis(urls[0], redisOptions);
  tutti.on("error", ignore);
  if (tutti instanceof Cluster) await tutti.get("first");
  return {
    watch: (key) => tutti.watch(key),
    get: (key) => tutti.get(key),
    buy: (key, fan) => tutti.multi().set(key, fan).exec(),
    count: (key) => tutti.incrby(key, 4242),
    tally: async (key) => (await tutti.multi().incrby(key, 4242).get(key).exec())?.[1][1],
    mget: (keys) => tutti.mget(keys.split(",")),
    del: (keys) => tutti.del(keys.split(",")),
    scan: () => tutti.scan(0),
    eval: (script) => tutti.eval(script, 1, "f"),
    series: (key) => unawaited((piece) => tutti.append(key, piece)),
    size: () => tutti.dbsize(),
    send: (words) => tutti.call(words.split(",")[0], words.split(",").slice(1)),
    fill: (key) => Promise.all(fillers.map((value) => tutti.set(key, value))),
  };
}

/** @type {(options: Options) => Promise<Buyer>} */
async function openNodeRedis({ name, careful }) {
  const { createClient, createCluster } = await import("redis");
  if (kind === "cluster") await createCluster({ rootNodes: urls.map((url) => ({ url })) }).on("error", ignore).connect();
  const tutti = await createClient({ url: urls[0], name, disableOfflineQueue: careful }).on("error", ignore).connect();
  return {
    watch: (key) => tutti.watch(key),
    get: (key) => tutti.get(key),
    buy: (key, fan) => tutti.multi().set(key, fan).exec(),
    count: (key) => tutti.incrBy(key, 4242),
    tally: async (key) => (await tutti.multi().incrBy(key, 4242).get(key).exec())[1],
    mget: (keys) => tutti.mGet(keys.split(",")),
    del: (keys) => tutti.del(keys.split(",")),
    scan: () => tutti.scan("0"),
    eval: (script) => tutti.eval(script, { keys: ["f"] }),
    series: (key) => unawaited((piece) => tutti.append(key, piece)),
    size: () => tutti.dbSize(),
    send: (words) => tutti.sendCommand(words.split(",")),
    fill: (key) => Promise.all(fillers.map((value) => tutti.set(key, value))),
  };
}

/** @type {(options: Options) => Promise<Buyer>} */
async function openGlide({ name, factory }) {
  const { Batch, GlideClient, GlideClusterClient, Logger } = await import("@valkey/valkey-glide");
  Logger.init("off");
  // On a busy machine, connecting can take longer than the default of 2 s.
  const options = { addresses, clientName: name, requestTimeout: factory ? undefined : 5000, advancedConfiguration: { connectionTimeout: 10000 } };
  if (kind === "cluster") await GlideClusterClient.createClient(options);
  const tutti = await GlideClient.createClient(options);
  /** @type {(commands: string[][]) => Promise<unknown[] | null>} */
  const inBatch = (commands) => tutti.exec(commands.reduce((batch, command) => batch.customCommand(command), new Batch(false)), false);
  return {
    watch: (key) => tutti.watch([key]),
    fill: (key) => inBatch(fillers.map((value) => ["SET", key, value])),
    series: async (key) => ((await inBatch(pieces.map((piece) => ["APPEND", key, piece]))) ?? []).map((reply) => Number(typeof reply === "number")).join(""),
    size: () => tutti.dbsize(),
    send: (words) => tutti.customCommand(words.split(",")),
    count: (key) => tutti.incrBy(key, 4242),
    tally: async (key) => (await tutti.exec(new Batch(true).incrBy(key, 4242).get(key), true))?.[1],
    mget: (keys) => tutti.mget(keys.split(",")),
    del: (keys) => tutti.del(keys.split(",")),
    scan: () => tutti.scan("0"),
    eval: (script) => tutti.customCommand(["EVAL", script, "1", "f"]),
    get: (key) => tutti.get(key),
    buy: (key, fan) => tutti.exec(new Batch(true).set(key, fan), true),
  };
}

const open = { "node-redis": openNodeRedis, "valkey-glide": openGlide }[library] ?? openIoredis;
/** @type {Buyer} */
let buyer;

/** @type {(step: string, fan: string, key: string) => Promise<unknown>} */
async function take(step, fan, key) {
  if (step === "open") {
    buyer = await open({ careful: { careful: true, timeout: 2000 }, impatient: { timeout: 2000 }, hasty: { factory: true }, nameless: { nameless: true } }[fan] ?? { name: key });
    return null;
  }
  const method = /** @type {keyof Buyer} */ (step === "browse" ? "get" : step);
  const reply = await buyer[method]?.(key, fan);
  return step === "buy" ? reply !== null : reply;
}

for await (const line of createInterface(process.stdin)) {
  const [step, fan, key] = line.split(" ");
  const result = await take(step, fan, key).then((reply) => ({ reply }), (error) => ({ error: error.message }));
  console.log(JSON.stringify(result));
}
process.exit();
