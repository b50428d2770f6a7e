// Sends the shop's commands through ioredis at its defaults. Each line of input is an id and a command.
// Each line of output is that id, and then the reply's numbers, or "!" and an error.
import { createInterface } from "node:readline";
import { Redis } from "ioredis";

const redis = new Redis(process.argv[2], { password: process.env.TUTTI_PASSWORD });
let output = "";

/** @param {string} line */
function answer(line) {
  if (output === "") setImmediate(flush);
  output += `${line}\n`;
}

function flush() {
  process.stdout.write(output);
  output = "";
}

const input = createInterface({ input: process.stdin });
input.on("close", () => redis.disconnect());
input.on("line", (line) => {
  const [id, command, ...args] = line.split(" ");
  redis.call(command, args).then(
    (reply) => answer(`${id} ${[reply].flat().join(" ")}`),
    (/** @type {Error} */ error) => answer(`${id} ! ${error.message}`),
  );
});
