"""Starts programs on loopback, and stops them afterwards."""

import os
import socket
import subprocess
import time

import psycopg

LARKWIRE = os.environ["LARKWIRE"]
# A guard against hanging, far beyond what a slow and busy machine needs.
PATIENCE_S = 120


class Rig:
    def __init__(self, folder, cleanup):
        self.folder = folder
        self.cleanup = cleanup

    def serve(self, port, *command, **environment):
        """Starts a program, and waits until it listens."""
        log = self.folder / f"{port}.log"
        with log.open("ab") as output:
            process = subprocess.Popen(
                list(map(str, command)), stdout=output, stderr=output, env=os.environ | environment, cwd=self.folder
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)

        def listens():
            assert process.poll() is None, log.read_text()
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(listens)
        return process

    def write_certificate(self):
        """Writes cert.pem and key.pem, for 127.0.0.1."""
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        command += (
            " -keyout key.pem -out cert.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        )
        subprocess.run(command.split(), cwd=self.folder, check=True, capture_output=True)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def query(url, statement):
    with psycopg.connect(url) as database:
        return database.execute(statement).fetchall()


def larkwire(*words):
    return subprocess.run([LARKWIRE, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def check_backend(ports, *flags):
    urls = [f"http://127.0.0.1:{port}/pay" for port in ports]
    return larkwire("check-backend", *urls, "--settle-path=/settle", "--make-real-payments", *flags)
