"""A SoftHSM token for one test."""

from pathlib import Path

import pytest

from support import BINARY, LocalCluster, run_command

SOFTHSM_PATH = "/usr/lib/softhsm/libsofthsm2.so"


def create_member_key(
    cluster: LocalCluster,
    directory: Path,
    monkeypatch: pytest.MonkeyPatch,
    module_path: Path | str = SOFTHSM_PATH,
) -> str:
    """Returns the URI of a second key of member 0, on a new token in `directory`."""
    (directory / "tokens").mkdir()
    (directory / "softhsm.conf").write_text(f"directories.tokendir = {directory}/tokens")
    monkeypatch.setenv("SOFTHSM2_CONF", str(directory / "softhsm.conf"))
    monkeypatch.setenv("XDG_STATE_HOME", str(directory / "state"))
    pins = ["--so-pin", "12345678", "--pin", "4711"]
    run_command("softhsm2-util", "--init-token", "--free", "--label", "bank", *pins)
    uri = f"pkcs11:token=bank;object=member?module-path={module_path}&pin-value=4711"
    part = directory / "part.toml"
    part.write_text(run_command(BINARY, "keygen", "member", "--id", 0, "--key", uri))
    cluster.change_configuration("--add-key", part)
    return uri
