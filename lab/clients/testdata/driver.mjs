// Drives the box office. A request is a line: verb, order, version and seats.

import { createInterface } from "node:readline";
import { BoxOffice } from "./direct-office.mjs";

const office = new BoxOffice(process.argv[2].split(","), process.argv[3] === "true" ? undefined : {});
for await (const line of createInterface(process.stdin)) {
  const [verb, order, version, ...seats] = line.split(" ");
  const result = verb === "hold" ? (await office.hold(order, seats))?.version : await office[verb]({ order, seats, version });
  console.log(String(Number(result ?? 0)));
}
office.close();
