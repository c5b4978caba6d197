from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from threading import Thread

import pytest
from mirror import Mirror
from rig import Rig


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Each module runs in one process, but for those whose cases are many or long, and share nothing."""
    for item in items:
        if item.path.stem not in ("test_early_data", "test_quic", "test_uploads"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    with ExitStack() as cleanup:
        yield Rig(tmp_path, cleanup)


@pytest.fixture
def mirror() -> Iterator[Mirror]:
    with Mirror() as server:
        Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def port(rig: Rig, mirror: Mirror) -> int:
    """A lossy link to an edge in front of the mirror."""
    return rig.link(rig.edge(mirror.server_port))
