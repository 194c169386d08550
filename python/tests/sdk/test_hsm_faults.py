"""Faults of a token and of its library. Each program is a process, as both keep state for it."""

import sys
import textwrap
from collections.abc import Callable
from pathlib import Path

import pytest

from hsm_support import SOFTHSM_PATH, create_member_key
from support import BINARY, LocalCluster, run_command

PRELUDE = """
import ctypes, os, sys, time, nuvale, pytest
from pathlib import Path
uri = sys.argv[2]
def connect(key=uri): return nuvale.Client(nuvale.Cluster(sys.argv[1]), key, timeout=40)
def count_calls(name): return Path("calls").read_text().split().count(name)
def wait_for_calls(name, count):
    while count_calls(name) < count: time.sleep(0.001)
def finalize_library(): ctypes.CDLL(sys.argv[3]).C_Finalize(None)
"""
RunProgram = Callable[..., str]


@pytest.fixture
def uri(cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    module_path, source = tmp_path / "token_faults.so", Path(__file__).with_name("token_faults.c")
    options = ["-shared", "-fPIC", f'-DSOFTHSM_PATH="{SOFTHSM_PATH}"']
    run_command("cc", *options, source, "-ldl", "-o", module_path)
    monkeypatch.setenv("TOKEN_DIRECTORY", str(tmp_path))
    uri = create_member_key(cluster, tmp_path, monkeypatch, module_path)
    (tmp_path / "calls").write_text("")
    return uri


@pytest.fixture
def run_program(cluster: LocalCluster, uri: str, tmp_path: Path) -> RunProgram:
    def run_text(text: str, **options: object) -> str:
        arguments = [PRELUDE + textwrap.dedent(text), cluster.cluster_file, uri, SOFTHSM_PATH]
        return str(run_command(sys.executable, "-c", *arguments, cwd=tmp_path, **options))

    return run_text


def test_a_wrong_pin_is_sent_once_and_never_accepted(run_program: RunProgram) -> None:
    run_program("""
        def expect_refusal(pin):
            for _ in range(3):
                with pytest.raises(nuvale.ConfigurationError, match="refused the PIN"):
                    connect(uri.replace("pin-value=4711", f"pin-value={pin}"))
        expect_refusal("0000")
        assert count_calls("refused") == 1
        writer = connect().open_stream()
        expect_refusal("0000")
        expect_refusal("1111")
        assert count_calls("refused") == 2
        with pytest.raises(nuvale.ConfigurationError, match="no pin-source"):
            connect(uri.partition("&")[0])
        writer.append(b"entry")
    """)


def test_no_pin_takes_the_final_try(run_program: RunProgram) -> None:
    run_program("""
        Path("final_try").touch()
        with pytest.raises(nuvale.ConfigurationError, match="would lock the token"):
            connect(uri + "0")
        assert count_calls("refused") == 0
    """)


def test_a_new_login_uses_the_current_pin_source(run_program: RunProgram) -> None:
    run_program("""
        Path("pin").write_text("4711")
        writer = connect(uri.replace("pin-value=4711", "pin-source=pin")).open_stream()
        finalize_library()
        library, session = ctypes.CDLL(sys.argv[3]), ctypes.c_ulong()
        slots, count = (ctypes.c_ulong * 2)(), ctypes.c_ulong(2)
        library.C_Initialize(None)
        library.C_GetSlotList(1, None, ctypes.byref(count))
        library.C_GetSlotList(1, slots, ctypes.byref(count))
        library.C_OpenSession(ctypes.c_ulong(slots[0]), 6, None, None, ctypes.byref(session))
        assert library.C_SetPIN(session, b"4711", 4, b"0815", 4) == 0
        finalize_library()
        Path("pin").write_text("0815")
        writer.append(b"entry")
        assert count_calls("refused") == 0
    """)


def test_an_absent_token_is_unavailable_until_it_returns(run_program: RunProgram) -> None:
    run_program("""
        os.rename("tokens", "absent")
        os.mkdir("tokens")
        with pytest.raises(nuvale.UnavailableError, match="0 tokens match"):
            connect()
        os.rename("absent", "tokens")
        connect().open_stream().append(b"entry")
    """)


def test_an_open_writer_signs_after_an_outage(run_program: RunProgram) -> None:
    run_program("""
        from concurrent.futures import ThreadPoolExecutor
        writer = connect().open_stream()
        os.rename("tokens", "absent")
        receipt = ThreadPoolExecutor().submit(writer.append, b"entry")
        wait_for_calls("unreadable", 1)
        os.rename("absent", "tokens")
        receipt.result()
    """)


def test_a_writer_signs_after_other_code_has_finalized_the_library(run_program: RunProgram) -> None:
    run_program("""
        writer = connect().open_stream()
        finalize_library()
        writer.append(b"entry")
    """)


def test_signing_resumes_although_all_sessions_hang_forever(run_program: RunProgram) -> None:
    run_program("""
        from concurrent.futures import ThreadPoolExecutor
        client = connect()
        writers = [client.open_stream(index) for index in range(16)]
        Path("hung").touch()
        receipts = ThreadPoolExecutor(16).map(lambda writer: writer.append(b"entry"), writers)
        wait_for_calls("hung", 16)
        Path("hung").unlink()
        assert len(list(receipts)) == 16
    """)


def test_a_forked_child_initializes_the_library(run_program: RunProgram) -> None:
    run_program("""
        writer = connect().open_stream()
        if os.fork() == 0:
            connect().open_stream(1).append(b"of the child")
            sys.exit()
        assert os.wait()[1] == 0 and count_calls("initialized") == 2
        writer.append(b"of the parent")
    """)


def test_a_fork_waits_for_a_running_signature(run_program: RunProgram) -> None:
    """The module aborts a child that exits with its parent's signature in progress."""
    run_program("""
        from concurrent.futures import ThreadPoolExecutor
        writer, pool = connect().open_stream(), ThreadPoolExecutor()
        Path("slow").touch()
        for _ in range(5):
            count = count_calls("slow")
            receipt = pool.submit(writer.append, b"entry")
            wait_for_calls("slow", count + 1)
            if os.fork() == 0:
                ctypes.CDLL(None).exit(0)
            assert os.wait()[1] == 0
            receipt.result()
    """)


@pytest.mark.parametrize("function", ["sys.exit", "ctypes.CDLL(None).exit"])
def test_an_exit_waits_for_a_running_signature(run_program: RunProgram, function: str) -> None:
    program = """
        from threading import Thread
        writer = connect().open_stream()
        Path("slow").touch()
        def append_forever(writer):
            while True: writer.append(b"entry")
        Thread(target=append_forever, args=[writer], daemon=True).start()
        wait_for_calls("slow", 1)
    """
    run_program(f"{textwrap.dedent(program)}{function}(7)", expected_code=7)


def test_odd_tokens_and_all_selectors_load(run_program: RunProgram) -> None:
    run_program("""
        Path("unrecognized").touch()
        Path("blank_clock").touch()
        connect()
        selectors = "library-manufacturer=SoftHSM;slot-manufacturer=SoftHSM%20project;token="
        connect(uri.replace("token=", selectors))
        with pytest.raises(nuvale.UnavailableError, match="0 tokens match"):
            connect(uri.replace("token=", "library-version=0;token="))
    """)


def test_keygen_refuses_a_key_that_cannot_sign(uri: str, tmp_path: Path) -> None:
    (tmp_path / "always_authenticate").touch()
    keygen = [BINARY, "keygen", "member", "--id", 9, "--key", uri.replace("=member", "=other")]
    assert run_command(*keygen, expected_code=2, expected_error="CKA_ALWAYS_AUTHENTICATE") == ""


def test_a_readable_pin_file_is_reported(run_program: RunProgram) -> None:
    program = """
        Path("pin").write_text("4711")
        Path("pin").chmod(0o644)
        connect(uri.replace("pin-value=4711", f"pin-source=file://localhost{os.getcwd()}/pin"))
    """
    run_program(program, expected_error="other users can read the secret")


def test_a_key_loads_after_a_login_that_never_returns(run_program: RunProgram) -> None:
    run_program("""
        from concurrent.futures import ThreadPoolExecutor
        Path("hung").touch()
        first = ThreadPoolExecutor().submit(connect)
        wait_for_calls("hung", 1)
        Path("hung").unlink()
        connect().open_stream().append(b"entry")
        assert isinstance(first.exception(), nuvale.UnavailableError)
    """)


@pytest.mark.parametrize(("fault", "expected_count"), [("none", 2), ("count_low", 1)])
def test_hung_logins_leave_the_token_a_try(
    run_program: RunProgram, fault: str, expected_count: int
) -> None:
    run_program(f"""
        from concurrent.futures import ThreadPoolExecutor
        Path("{fault}").touch()
        Path("hung").touch()
        pool = ThreadPoolExecutor(4)
        for future in [pool.submit(connect) for _ in range(4)]:
            assert isinstance(future.exception(), nuvale.UnavailableError)
        wait_for_calls("hung", {expected_count})
        assert count_calls("hung") == {expected_count}
    """)
