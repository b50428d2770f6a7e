// Puts one lock or rate limiter through its ordinary use: recipes.mjs LIBRARY plain ADDRESS

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Redlock as SesameRedlock } from "@sesamecare-oss/redlock";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { Mutex } from "redis-semaphore";
import Redlock4 from "redlock";
import Redlock5 from "redlock5";

const [library, mode, address] = process.argv.slice(2);
const [host, port] = address.split(":");
const client = new Redis({ host, port });
const name = randomUUID();
const SHORT = 2000, LONG = 60000, ALLOWANCE = 10;

const succeeds = (promise) => promise.then(() => true, () => false);

// Each of these returns a function that tries the lock once, and gives null if it is taken.

function redlock(Redlock, resource) {
  const locks = new Redlock([client], { retryCount: 0 });
  return async (ttl) => {
    let lock = await locks.acquire(resource, ttl).catch(() => null);
    return lock && {
      extend: async () => (lock = await lock.extend(LONG)),
      release: () => succeeds(locks.release(lock)),
    };
  };
}

// A Mutex extends itself, and does not say whether it was still held when it was released.
async function mutex(ttl) {
  const m = new Mutex(client, name, { lockTimeout: ttl, refreshInterval: ttl / 4, acquireAttemptsLimit: 1 });
  return (await m.tryAcquire()) ? { release: () => succeeds(m.release()) } : null;
}

async function checkLock(tryLock) {
  const take = async (ttl) => (await tryLock(ttl)) ?? sleep(5).then(() => take(ttl));
  const first = await tryLock(SHORT);
  assert(first && !(await tryLock(LONG)), "one takes the lock, and another cannot");
  await first.extend?.();
  await sleep(SHORT * 1.25);
  assert(!(await tryLock(LONG)), "it outlasts its first time");
  assert(await first.release(), "it can be released");

  if (first.extend) {
    const forgotten = await take(SHORT);
    const next = await take(LONG);
    await forgotten.release();
    assert(!(await tryLock(LONG)) && (await next.release()), "a lock that has ended cannot release the next");
  }

  let holders = 0;
  await Promise.all(Array.from({ length: 4 }, async () => {
    for (let i = 0; i < 10; i++) {
      const lock = await take(LONG);
      assert.equal(++holders, 1);
      await sleep(1);
      holders--;
      assert(await lock.release(), "each holder can release");
    }
  }));
}

async function checkLimiter() {
  const limiter = new RateLimiterRedis({ storeClient: client, points: ALLOWANCE, duration: 3600 });
  const results = await Promise.allSettled(Array.from({ length: 3 * ALLOWANCE }, () => limiter.consume(name)));
  assert.deepEqual(results.filter((r) => r.reason instanceof Error), []);
  assert.equal(results.filter((r) => r.status === "fulfilled").length, ALLOWANCE);
  assert.equal((await limiter.get(name)).consumedPoints, 3 * ALLOWANCE);
  await limiter.block(name, 60);
  assert(await limiter.delete(name));
  await limiter.consume(name);
}

await {
  "redlock 4": () => checkLock(redlock(Redlock4, name)),
  "redlock 5": () => checkLock(redlock(Redlock5, [name])),
  "sesamecare redlock": () => checkLock(redlock(SesameRedlock, [name])),
  "redis-semaphore": () => checkLock(mutex),
  "rate-limiter-flexible": checkLimiter,
}[library]();
client.disconnect();
