// A backend that charges cards at a processor which deduplicates by key. It keeps the contract of docs/reference/settling.md.
//
//     psql "$DATABASE_URL" --file schema.sql
//     npm install && PROCESSOR_URL=https://processor.example.com/charges PORT=8080 node cards.js
//
// No transaction reaches the processor. So the row is committed first, with the call, and whoever finds it unfinished
// makes that same call under the same key.

"use strict";

const { createServer } = require("node:http");
const { Pool } = require("pg");

// Well under the time for which the processor remembers a key, which is often a day.
const REPEAT_WITHIN = "12 hours";
const PROCESSOR_TIMEOUT_MS = 20_000;
const MAX_BODY_BYTES = 65_536;

// Each query commits by itself.
const database = new Pool({ connectionString: process.env.DATABASE_URL, max: 20 });
database.on("error", (error) => console.error(error));

async function pay(request) {
  const attempt = request.headers["larkwire-attempt"];
  const payment = request.headers["larkwire-payment"];
  const fare = await readFare(request);
  // An error with no larkwire-result is no result. The edge has the attempt voided, and the key can be used again.
  if (!attempt || !payment || !fare) return { status: 400 };

  const call = JSON.stringify({ card: fare.card, cents: fare.cents, reference: fare.ride });
  const inserted = await database.query(
    "INSERT INTO attempts (attempt, payment, call) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
    [attempt, payment, call],
  );
  // This attempt has been voided, or the payment has begun already.
  if (inserted.rowCount === 0) return { status: 409 };
  return finish(payment, call);
}

async function settle(request) {
  const attempt = request.headers["larkwire-settle"];
  const payment = request.headers["larkwire-payment"];
  if (!attempt || !payment) return { status: 400 };

  // Two statements, each committed. The insert waits for a handler that is inserting the same attempt, and only a later
  // statement can see what that handler commits.
  await database.query("INSERT INTO attempts (attempt) VALUES ($1) ON CONFLICT DO NOTHING", [attempt]);
  const found = await database.query(
    "SELECT attempt, call, status, response, began > now() - $2::interval AS is_recent FROM attempts WHERE payment = $1",
    [payment, REPEAT_WITHIN],
  );
  const [row] = found.rows;
  if (!row) return { status: 204, headers: { "larkwire-void": attempt } };
  if (row.response) return result(row);
  // A processor that has forgotten the key would charge again, so an operator must look that payment up.
  return row.is_recent ? finish(payment, row.call) : { status: 503 };
}

// Any number of these may run at once for one payment. The first response to be saved is the one that all give.
async function finish(payment, call) {
  const answer = await fetch(process.env.PROCESSOR_URL, {
    method: "POST",
    headers: { "content-type": "application/json", "idempotency-key": payment },
    body: call,
    redirect: "error",
    signal: AbortSignal.timeout(PROCESSOR_TIMEOUT_MS),
  });
  const response = Buffer.from(await answer.arrayBuffer());
  // A charge, a declined card and a call that can never be valid are final. After anything else, such as a 409 while the
  // first call runs, the edge asks again. Check which statuses are final at your processor.
  if (![200, 201, 400, 402, 422].includes(answer.status)) return { status: 503 };
  const saved = await database.query(
    `UPDATE attempts SET status = coalesce(status, $2), response = coalesce(response, $3) WHERE payment = $1
     RETURNING attempt, status, response`,
    [payment, answer.status, response],
  );
  return result(saved.rows[0]);
}

function result({ attempt, status, response }) {
  return { status, headers: { "larkwire-result": attempt, "content-type": "application/json" }, body: response };
}

async function readFare(request) {
  if (!(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) return null;
  const text = Buffer.concat(await request.toArray()).toString();
  try {
    const fare = JSON.parse(text);
    const isValid = typeof fare.card === "string" && typeof fare.ride === "string" && Number.isSafeInteger(fare.cents);
    return isValid && fare.cents > 0 ? fare : null;
  } catch {
    return null;
  }
}

const handlers = new Map([
  ["POST /pay", pay],
  ["POST /settle", settle],
]);

createServer(async (request, response) => {
  const handler = handlers.get(`${request.method} ${request.url}`) ?? (async () => ({ status: 404 }));
  const { status, headers = {}, body } = await handler(request).catch((error) => {
    console.error(error);
    return { status: 503 };
  });
  // With its body in one piece, a response gets a length.
  response.statusCode = status;
  for (const [name, value] of Object.entries(headers)) response.setHeader(name, value);
  response.end(body);
}).listen(process.env.PORT ?? 8080, process.env.HOST ?? "127.0.0.1");
