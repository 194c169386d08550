import pytest

from gateway_support import Gateway


@pytest.fixture(scope="session")
def gateway(shared_cluster):
    return Gateway(shared_cluster).start_process()
