"""A backend whose payments are rows of its own database. It keeps the contract of docs/reference/settling.md.

    psql "$DATABASE_URL" --file schema.sql
    uvicorn wallet:app --port 8080

A payment's row, its effect and its response commit together, so a crash leaves all of them or none.
"""

import json
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated

from fastapi import FastAPI, Header, Response
from psycopg import AsyncConnection
from psycopg_pool import AsyncConnectionPool
from pydantic import BaseModel, Field

# Each statement commits by itself, unless it is in a `transaction()`. Settling waits for an open handler, so one whose
# machine has frozen is ended after 1 s. Allow more if your handler does slow work between its statements.
pool = AsyncConnectionPool(
    os.environ["DATABASE_URL"],
    kwargs={"autocommit": True, "options": "-c idle_in_transaction_session_timeout=1s"},
    max_size=20,
    open=False,
)


@asynccontextmanager
async def lifespan(_: FastAPI) -> AsyncIterator[None]:
    async with pool:
        yield


app = FastAPI(lifespan=lifespan)


class Fare(BaseModel):
    # A real backend takes the rider from the request's token.
    rider: str
    ride: str
    cents: int = Field(gt=0, lt=2**63)


@app.post("/pay")
async def pay(
    fare: Fare, larkwire_attempt: Annotated[str, Header()], larkwire_payment: Annotated[str, Header()]
) -> Response:
    async with pool.connection() as database, database.transaction():
        inserted = await database.execute(
            "INSERT INTO attempts (attempt, payment) VALUES (%s, %s) ON CONFLICT DO NOTHING",
            [larkwire_attempt, larkwire_payment],
        )
        if inserted.rowcount == 0:
            # This attempt has been voided, or the payment has run.
            return Response(status_code=409)
        status, receipt = await charge(database, fare)
        response = json.dumps(receipt).encode()
        await database.execute(
            "UPDATE attempts SET status = %s, response = %s WHERE attempt = %s", [status, response, larkwire_attempt]
        )
    return result(larkwire_attempt, status, response)


@app.post("/settle")
async def settle(larkwire_settle: Annotated[str, Header()], larkwire_payment: Annotated[str, Header()]) -> Response:
    async with pool.connection() as database:
        # Two statements, each committed. The insert waits for a handler that has inserted the same attempt, and only a
        # later statement can see what that handler commits.
        await database.execute("INSERT INTO attempts (attempt) VALUES (%s) ON CONFLICT DO NOTHING", [larkwire_settle])
        found = await database.execute(
            "SELECT attempt, status, response FROM attempts WHERE payment = %s", [larkwire_payment]
        )
        row = await found.fetchone()
    if row is None:
        return Response(status_code=204, headers={"larkwire-void": larkwire_settle})
    return result(*row)


async def charge(database: AsyncConnection, fare: Fare) -> tuple[int, dict[str, object]]:
    """The effect. A refusal is a result too, and is saved like a receipt."""
    debited = await database.execute(
        "UPDATE wallets SET cents = cents - %(cents)s WHERE rider = %(rider)s AND cents >= %(cents)s", fare.model_dump()
    )
    if debited.rowcount == 0:
        return 402, {"error": "The wallet holds too little."}
    charged = await database.execute(
        "INSERT INTO charges (rider, ride, cents) VALUES (%(rider)s, %(ride)s, %(cents)s) RETURNING id",
        fare.model_dump(),
    )
    [(number,)] = await charged.fetchall()
    return 201, {"charge": number, "ride": fare.ride, "cents": fare.cents}


def result(attempt: str, status: int, response: bytes) -> Response:
    return Response(response, status, {"larkwire-result": attempt}, "application/json")
