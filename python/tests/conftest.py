import itertools

import pytest

from support import LocalCluster

_stream_ids = itertools.count(100)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A running cluster for tests that leave its nodes alone."""
    with LocalCluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.start_all_nodes()
        yield cluster


@pytest.fixture
def stopped_cluster(tmp_path):
    with LocalCluster(tmp_path / "ledger") as cluster:
        yield cluster


@pytest.fixture
def cluster(stopped_cluster):
    """A running cluster of the test's own. It has 4 nodes and a quorum of 3."""
    stopped_cluster.start_all_nodes()
    return stopped_cluster


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.create_client()


@pytest.fixture
def stream_id():
    """A stream of `shared_cluster` that no other test uses."""
    return next(_stream_ids)
