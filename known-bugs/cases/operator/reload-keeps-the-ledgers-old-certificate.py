#!/usr/bin/env python3
"""The ledger's client certificate is renewed and the edge reloaded. It logs "reloaded" and keeps the old one, so payments stop at the next reconnect.

PostgreSQL then trusts only the new one, as when the old has expired. --control restarts the edge in place of the reload.
"""

from kit import *


def certificate(name, subject):
    subprocess.run(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={subject} -keyout {name}.key -out {name}.crt "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE".split(),
        cwd=DIR,
        check=True,
        capture_output=True,
    )


def case():
    backend, server = Backend(), Postgres("pg")
    server.sql("CREATE ROLE edge LOGIN"), server.sql("CREATE DATABASE pay OWNER edge")

    def restart_trusting_the_client():
        server.stop()
        for source, name in ("server.crt", "server.crt"), ("server.key", "server.key"), ("client.crt", "root.crt"):
            shutil.copy(DIR / source, server.data / name)
            if server.user:
                os.chown(server.data / name, server.user["user"], server.user["group"])
        server.start()

    certificate("server", "db"), certificate("client", "edge")
    (server.data / "postgresql.auto.conf").write_text("ssl = on\nssl_ca_file = 'root.crt'\n")
    (server.data / "pg_hba.conf").write_text(
        "hostssl pay edge 127.0.0.1/32 cert\nhost all postgres 127.0.0.1/32 trust\n"
    )
    restart_trusting_the_client()
    edge = Edge(
        backend,
        [
            f"postgres://edge@127.0.0.1:{server.port}/pay?sslrootcert={DIR}/server.crt&sslcert={DIR}/client.crt&sslkey={DIR}/client.key"
        ],
    )
    need(edge.pay(key()).status == 201, "no payment")
    certificate("client", "edge")
    if CONTROL:
        edge.stop()
    else:
        edge.process.send_signal(signal.SIGHUP)
        until(lambda: "reloaded" in edge.log.read_text(), 5, "the reload")
    restart_trusting_the_client()
    if CONTROL:
        edge.start()
    time.sleep(10)
    answer = edge.pay(key())
    say(answer.text, "\n" + edge.log.read_text()[-900:])
    return answer.status == 503 and "need a restart" not in edge.log.read_text()


main(case)
