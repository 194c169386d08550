"""The commands of docs/operate/backup.md before a power loss. Needs root and mkfs.ext4."""

import os
import re
import shutil
from contextlib import contextmanager

import pytest

from full_disk_support import run_or_skip
from support import REPOSITORY, run_command

FILE_NAMES = ["log/0.segment", "log/1.segment", "evidence/0.json"]


@contextmanager
def mount_image(image):
    path = image.with_suffix(".mount")
    run_or_skip("mount", "--mkdir", "-o", "loop", image, path)
    try:
        yield path
    finally:
        run_command("umount", "--lazy", path)


@pytest.mark.parametrize(
    ("heading", "source_variable", "target_variable"),
    [("Back up", "DATA", "BACKUP"), ("Restore", "BACKUP", "DATA")],
    ids=["backup", "restore"],
)
def test_a_copy_survives_a_power_loss(tmp_path, heading, source_variable, target_variable):
    source, image, content = tmp_path / "source", tmp_path / "disk.image", os.urandom(50_000)
    for name in FILE_NAMES:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(content)
    run_command("truncate", "--size", "16M", image)
    run_or_skip("mkfs.ext4", "-q", image)
    section = (
        (REPOSITORY / "docs/operate/backup.md")
        .read_text()
        .split(f"## {heading}")[1]
        .split("## ")[0]
    )
    # The commands are indented in the steps. The block of variables is not.
    blocks = re.findall(r" ```sh\n(.*?)```", section, re.DOTALL)
    script = "systemctl() { :; }; chown() { :; }; nuvale() { :; }\n" + "".join(blocks)
    with mount_image(image) as disk:
        if target_variable == "DATA":
            (disk / "copy").mkdir()
        variables = [f"{source_variable}={source}", f"{target_variable}={disk / 'copy'}"]
        run_command("env", *variables, "sh", "-ec", script)
        # The image has only what the mounted file system has written to its device.
        shutil.copy(image, tmp_path / "crashed.image")
    with mount_image(tmp_path / "crashed.image") as disk:
        assert all((disk / "copy" / name).read_bytes() == content for name in FILE_NAMES)
