#!/usr/bin/env python3
"""`POST /payments.json` reaches the payments handler of Rails, past the rules of the route `/payments`.

The backend is Rails' own router (Action Pack, `resources :payments`) on WEBrick. It needs $RUBY (default: ruby) with
action_dispatch and webrick, as from Debian's ruby-actionpack and ruby-webrick. The routes are those of deploy/edge.toml,
with `user` added. --control sends `POST /payments`.
"""

from common import *
from tokens import Issuer

APP = """
require "logger"; require "action_controller"; require "rack/handler/webrick"
class PaymentsController < ActionController::API
  def create
    File.write(ARGV[1], "#{request.path} key=#{request.headers['Idempotency-Key'].inspect}\\n", mode: "a")
    render json: {charged: true}, status: 201
  end
end
routes = ActionDispatch::Routing::RouteSet.new
routes.draw { resources :payments }
Rack::Handler::WEBrick.run(routes, Host: "127.0.0.1", Port: ARGV[0].to_i, AccessLog: [], Logger: WEBrick::Log.new(File::NULL))
"""


def shows():
    log, number = script("charges", ""), port()
    start(os.environ.get("RUBY", "ruby"), "-W0", script("app.rb", APP), number, log)
    listening(number)
    Issuer().publish()
    routes = '[[route]]\npath = "/"\n[[route]]\npath = "/payments"\nrequire_key = true\nuser = { jwks = "keys.json" }'
    edge = Edge(f"http://127.0.0.1:{number}", routes)
    url = edge.url + ("/payments" if CONTROL else "/payments.json")
    need(
        curl(
            edge.url + "/payments", "-H", f"idempotency-key: {key()}", "-H", Issuer().bearer('"sub":"ann"'), "-d", "c=1"
        ).status
        == 201,
        "no 201",
    )
    log.write_text("")
    print("no key:            ", curl(url, "-d", "cents=1250").text)
    print("a key and no token:", curl(url, "-H", f"idempotency-key: {key()}", "-d", "cents=1250").text)
    print("Larkwire's client: ", ask(url, "-d", "cents=1250").text)
    print("the handler ran for:", charges := log.read_text().splitlines())
    return bool(charges)


main(shows)
