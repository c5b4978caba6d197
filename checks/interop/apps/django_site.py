"""A Django site with a login form, an upload and a stream. Run by gunicorn."""

import hashlib
from typing import Any

from django.conf import settings  # type: ignore[import-untyped]
from django.core.wsgi import get_wsgi_application  # type: ignore[import-untyped]
from django.http import HttpResponse, HttpResponseRedirect, StreamingHttpResponse  # type: ignore[import-untyped]
from django.middleware.csrf import get_token  # type: ignore[import-untyped]
from django.urls import path  # type: ignore[import-untyped]

settings.configure(
    SECRET_KEY="for tests",
    ALLOWED_HOSTS=["*"],
    ROOT_URLCONF=__name__,
    SECURE_PROXY_SSL_HEADER=("HTTP_X_FORWARDED_PROTO", "https"),
    SESSION_ENGINE="django.contrib.sessions.backends.signed_cookies",
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware", "django.middleware.csrf.CsrfViewMiddleware"],
)


def login(request: Any) -> Any:
    if request.method == "GET":
        return HttpResponse(get_token(request))
    request.session["user"] = request.POST["user"]
    request.session["photo"] = hashlib.sha256(request.FILES["photo"].read()).hexdigest()
    return HttpResponseRedirect(request.build_absolute_uri("/home"))


def home(request: Any) -> Any:
    return StreamingHttpResponse(f"{request.session.get(name)}\n" for name in ["user", "photo"])


urlpatterns = [path("login", login), path("home", home)]
application = get_wsgi_application()
