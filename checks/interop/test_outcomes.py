"""What the client believes of an HTTP/3 server that is not Larkwire."""

import subprocess

from peers import Stage
from rig import PATIENCE_S, Rig

NOT_PROCESSED, OUTCOME_UNKNOWN = 3, 4


def post(rig: Rig, path: str, *flags: str, data: str = "1") -> int:
    """Gives the exit code of a write to aioquic."""
    stage = Stage(rig, "larkwire", "aioquic")
    address = stage.address(stage.serve([]).port)
    command = ["larkwire", "request", f"--ca={rig.cert}", "--server-name=localhost", "--http3-only", f"--data={data}"]
    command += [flag.format(address=address) for flag in flags] + [f"https://{address}{path}"]
    return subprocess.run(command, timeout=PATIENCE_S, check=False).returncode


def test_a_strangers_rejection_does_not_have_a_write_sent_again(rig: Rig) -> None:
    """nginx rejects even the requests that it has passed on, once `worker_shutdown_timeout` is over."""
    assert (post(rig, "/rejected"), rig.log("server").count("ran POST")) == (OUTCOME_UNKNOWN, 1)


def test_a_stranger_in_a_named_edges_place_is_sent_nothing(rig: Rig) -> None:
    assert (post(rig, "/page-9", "--edge={address}"), rig.log("server").count("POST")) == (NOT_PROCESSED, 0)


def test_a_failure_in_the_middle_of_an_upload_is_no_success(rig: Rig) -> None:
    upload = rig.folder / "upload"
    upload.write_bytes(bytes(5_000_000))
    assert post(rig, "/disk-full", data=f"@{upload}") == OUTCOME_UNKNOWN
