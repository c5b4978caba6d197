"""A FastAPI site with a payment, events and a WebSocket. Run by uvicorn."""

from fastapi import FastAPI, WebSocket
from fastapi.responses import StreamingResponse

app = FastAPI()


@app.post("/rides/{ride}/pay", status_code=201)
async def pay(ride: int, payment: dict[str, int]) -> dict[str, int]:
    return {"ride": ride, **payment}


@app.get("/events")
async def events(lines: str) -> StreamingResponse:
    return StreamingResponse((f"data: {n} {lines}\n\n" for n in range(3)), media_type="text/event-stream")


@app.websocket("/live")
async def live(socket: WebSocket) -> None:
    await socket.accept(subprotocol="rides")
    await socket.send_bytes((await socket.receive_bytes())[::-1])
    await socket.close(4000, "arrived")
