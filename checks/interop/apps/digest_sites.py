"""Sites that answer a request with the SHA-256 of its body and the port that it came from.

`django_wsgi` and `django_asgi` take a form's `photo` too. `asgi` is bare, and running this file serves aiohttp.
"""

import hashlib
import sys
from typing import Any

from aiohttp import web
from django.conf import settings  # type: ignore[import-untyped]
from django.core.asgi import get_asgi_application  # type: ignore[import-untyped]
from django.core.wsgi import get_wsgi_application  # type: ignore[import-untyped]
from django.http import HttpResponse  # type: ignore[import-untyped]
from django.urls import path  # type: ignore[import-untyped]

settings.configure(SECRET_KEY="for tests", ALLOWED_HOSTS=["*"], ROOT_URLCONF=__name__)


def answer(body: bytes, port: object) -> str:
    return f"{hashlib.sha256(body).hexdigest()} {port}"


def django_view(request: Any, name: str) -> Any:
    is_form = request.content_type == "multipart/form-data"
    body = b"".join(photo.read() for photo in request.FILES.values()) if is_form else request.read()
    return HttpResponse(answer(body, request.META["REMOTE_PORT"]))


async def asgi(scope: Any, receive: Any, send: Any) -> None:
    if scope["type"] != "http":
        return
    messages = [await receive()]
    while messages[-1].get("more_body"):
        messages.append(await receive())
    text = answer(b"".join(message.get("body", b"") for message in messages), scope["client"][1])
    await send({"type": "http.response.start", "status": 200, "headers": []})
    await send({"type": "http.response.body", "body": text.encode()})


async def aiohttp_view(request: web.Request) -> web.Response:
    return web.Response(text=answer(await request.content.read(), request.get_extra_info("peername")[1]))


urlpatterns = [path("uploads/<name>", django_view)]
django_wsgi = get_wsgi_application()
django_asgi = get_asgi_application()

if __name__ == "__main__":
    site = web.Application()
    site.router.add_route("*", "/uploads/{name}", aiohttp_view)
    web.run_app(site, host=sys.argv[1], port=int(sys.argv[2]))
