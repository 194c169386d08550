"""What the status page shows of a cluster. `test_health.py` has the causes of a node."""

import re
import signal
from pathlib import Path

from playwright.sync_api import Page, expect

from support import BINARY, LocalCluster, wait_until

COUNT_OVERFLOWING_ELEMENTS = """() => [...document.querySelectorAll("body *")].filter(
    (element) => element.getBoundingClientRect().right > innerWidth).length"""
# The lowest WCAG contrast ratio of any text. A canvas blends the translucent colors.
MEASURE_MIN_CONTRAST = """() => {
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    const paintColor = (color) => {
        context.fillStyle = color;
        context.fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data].map(
            (value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
    };
    const paintBackground = (element) => {
        if (element.parentElement) paintBackground(element.parentElement);
        context.globalAlpha *= getComputedStyle(element).opacity;
        return paintColor(getComputedStyle(element).backgroundColor);
    };
    const elements = [...document.querySelectorAll("body *")].filter(
        (element) => element.checkVisibility() && element.firstChild?.nodeValue?.trim());
    return Math.min(...elements.map((element) => {
        context.globalAlpha = 1;
        const ratio = paintBackground(element) / paintColor(getComputedStyle(element).color);
        return Math.max(ratio, 1 / ratio);
    }));
}"""


def check_contrast(page: Page) -> None:
    for color_scheme in ("dark", "light"):
        page.emulate_media(color_scheme=color_scheme)
        assert page.evaluate(MEASURE_MIN_CONTRAST) >= 4.5, color_scheme


def wait_for_polls(page: Page, poll_count: int) -> None:
    for _ in range(poll_count + 1):
        with page.expect_request("**/status"):
            pass


def test_first_line_counts_down_the_failures(tmp_path: Path, page: Page) -> None:
    summary = page.locator("body > :first-child")
    with LocalCluster(tmp_path / "ledger", node_count=7) as cluster:
        cluster.start_all_nodes()
        leader_id = cluster.get_status(0)["leader_id"]
        observer_id, *follower_ids = set(cluster.node_ids) - {leader_id}
        page.goto(cluster.get_monitor_url(observer_id))
        for margin, action, node_id in [
            ("and survive 2 more failures", "No action is needed", follower_ids[0]),
            (
                "and survive 1 more failure",
                "Runbook: Node not ready (docs/operate/runbooks.md)",
                follower_ids[1],
            ),
            (
                "but one more failure stops them",
                "Runbook: Site lost (docs/operate/runbooks.md)",
                leader_id,
            ),
        ]:
            expected = f"Appends can commit, {margin}. The ledger is idle. {action}."
            expect(summary).to_have_text(expected)
            expect(page.locator("#nodes .leader")).to_have_count(1)
            check_contrast(page)
            cluster.stop_process(node_id)
        expected = (
            "Appends have stopped: 4 of 7 nodes can vote, and a commit needs 5. "
            "Runbook: Site lost (docs/operate/runbooks.md)."
        )
        expect(summary).to_have_text(expected)
        expect(summary).to_be_in_viewport(ratio=1)
        expect(page.locator("#leader")).to_have_text("None")
        expect(page.locator("#nodes .bad")).to_have_text(["disconnected"] * 3)
        wait_until(lambda: cluster.run_status()["summary"] == expected, "`status` agrees")


def test_page_shows_activity_and_keeps_it_while_the_node_is_down(
    cluster: LocalCluster, page: Page
) -> None:
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(cluster.get_monitor_url(0))
    expect(page).to_have_title("Nuvale node 0")
    expect(page.locator("#state")).to_have_text("active")
    expect(page.locator("#nodes td:nth-child(3)")).to_have_text(["available"] * 4)
    expect(page.locator("#no-evidence")).to_be_visible()

    cluster.create_client(pinned_node=0).open_stream().append_many([b"confidential"] * 1234)
    expect(page.locator("#committed-size")).to_have_text("1,234")
    with cluster.run_load(node_id=0):
        expect(page.locator("#summary")).to_have_text(
            "Appends are committing, and survive 1 more failure. No action is needed."
        )
        expect(page.locator("#rate")).to_have_text(re.compile(r"^[1-9][\d,]*$"))
        expect(page.locator("#latency")).to_have_text(re.compile(r"^[\d.]+( ms)?\u2013[\d.]+ m?s$"))
        expect(page.locator("#path")).to_have_text(re.compile("One round|Two rounds"))
        expect(page.locator("#chart")).to_be_visible()
    check_contrast(page)
    assert "confidential" not in page.content()
    assert all(url.startswith(cluster.get_monitor_url(0)) for url in urls)

    cluster.stop_process(0)
    expect(page.locator("#summary")).to_contain_text("This node does not respond")
    expect(page.locator("#problem")).to_have_text(re.compile(r"from [\d-]{10} [\d:]{8} UTC"))
    expect(page).to_have_title("Critical: Nuvale node 0")
    check_contrast(page)
    expect(page.locator("#chart")).to_be_visible()
    cluster.start_nodes([0])
    expect(page.locator("#state")).to_have_text("active")
    expect(page.locator("#problem")).to_be_hidden()
    expect(page.locator("#chart-scale")).to_have_text(re.compile("peak [1-9]"))


def test_page_shows_evidence_within_the_width_of_a_phone(cluster: LocalCluster, page: Page) -> None:
    page.goto(cluster.get_monitor_url(0))
    cluster.provoke_evidence(broken_id=3, witness_id=0)
    expect(page.locator("#summary")).to_have_text(
        re.compile(r"one more failure .* The enclave of node 3 is broken, .*Evidence found")
    )
    expect(page.locator("#evidence tr").first).to_have_text(re.compile("^3conflicting .*in use$"))
    expect(page.locator("#no-evidence")).to_be_hidden()
    expect(page.locator("#fork-risk")).to_be_empty()

    cluster.set_fault(3, "none")
    cluster.provoke_evidence(broken_id=2, witness_id=0)
    expect(page.locator("#summary")).to_have_text(
        re.compile("^The guarantee against forks is lost: 2 enclaves .*Runbook: Guarantee lost")
    )
    expect(page.locator("#fork-risk")).to_contain_text("may have forked in epoch 0")
    assert page.evaluate(COUNT_OVERFLOWING_ELEMENTS) == 0


def test_page_without_a_quorum_says_what_waits(cluster: LocalCluster, page: Page) -> None:
    page.goto(cluster.get_monitor_url(0))
    with cluster.run_load(node_id=0):
        expect(page.locator("#summary")).to_contain_text("Appends are committing")
        cluster.stop_process(3)
        expect(page).to_have_title("Warning: Nuvale node 0")
        cluster.stop_process(2)
        expect(page).to_have_title("Critical: Nuvale node 0")
        expect(page.locator("#lag")).to_have_text("More are waiting")

    cluster.stop_process(0)
    cluster.start_nodes([0])
    expect(page.locator("#state")).to_have_text("awaiting quorum")
    expect(page.locator("#lag")).to_have_text("Not confirmed by a quorum")


def test_catch_up_counts_as_no_appends(cluster: LocalCluster, page: Page) -> None:
    page.goto(cluster.get_monitor_url(0))
    expect(page.locator("#committed-size")).to_have_text("0")
    cluster.processes[0].send_signal(signal.SIGSTOP)
    expect(page.locator("#state")).to_have_text("unreachable")
    for node_id in [1, 2, 3]:
        cluster.wait_for_metric(node_id, ("nuvale_peer_connected", "0"), 0)
    cluster.create_client(pinned_node=1).open_stream().append_many([b"entry"] * 5000)
    for node_id in [1, 2, 3]:
        cluster.wait_for_metric(node_id, ("nuvale_committed_size",), 5000)
    # Each failed poll takes 4 s, and a rate covers 5 s.
    wait_for_polls(page, 2)
    cluster.processes[0].send_signal(signal.SIGCONT)
    expect(page.locator("#committed-size")).to_have_text("5,000")
    wait_for_polls(page, 2)
    expect(page.locator("#chart-scale")).to_have_text("Last 2 minutes, peak 0")


def test_removed_node_makes_no_claim_about_the_cluster(tmp_path: Path, page: Page) -> None:
    with LocalCluster(tmp_path / "ledger", node_count=5) as cluster:
        cluster.start_all_nodes()
        page.goto(cluster.get_monitor_url(4))
        cluster.change_configuration("--remove", 4)
        expect(page.locator("#summary")).to_contain_text("This node was removed")
        expect(page.locator("#problem")).to_contain_text("epoch 1 does not list this node's keys")
        expect(page.locator("#nodes")).to_be_hidden()
        assert ("nuvale_available_voters",) not in cluster.get_metrics(4)


def test_selection_outlasts_polls(shared_cluster: LocalCluster, page: Page) -> None:
    page.goto(shared_cluster.get_monitor_url(0))
    expect(page.locator("#identity")).to_contain_text("Ledger")
    page.locator("#identity").select_text()
    wait_for_polls(page, 2)
    assert shared_cluster.get_status(0)["ledger_id"] in page.evaluate("getSelection().toString()")


def test_long_commit_latency_is_shown_in_full(shared_cluster: LocalCluster, page: Page) -> None:
    # Adds a commit that took 70 s to the node's own histogram.
    before = shared_cluster.request_path(0, "/metrics")[1]
    after = re.sub(
        r'(le="(.+)",stage="commit"\}) (\d+)',
        lambda match: f"{match[1]} {int(match[3]) + (float(match[2]) >= 70)}",
        before,
    )
    bodies = iter([before])
    page.route("**/metrics", lambda route: route.fulfill(body=next(bodies, after)))
    page.goto(shared_cluster.get_monitor_url(0))
    expect(page.locator("#latency")).to_have_text("55\N{EN DASH}82 s")


def test_node_with_a_paused_enclave_shows_its_commits(
    stopped_cluster: LocalCluster, page: Page
) -> None:
    cluster, socket_path = stopped_cluster, stopped_cluster.directory / "3.sock"
    command = [BINARY, "enclave", "--cluster-dir", cluster.directory, "--node", 3]
    enclave = cluster.start_process("enclave", [*command, "--socket", socket_path])
    cluster.start_nodes([3], "--enclave-socket", socket_path)
    cluster.start_nodes([0, 1, 2])
    cluster.wait_until_ready(cluster.node_ids)
    enclave.send_signal(signal.SIGSTOP)
    page.goto(cluster.get_monitor_url(3))
    expect(page.locator("#state")).to_have_text("enclave unavailable")
    with cluster.run_load(node_id=3):
        expect(page.locator("#latency-detail")).to_contain_text("Median")
        expect(page.locator("#path-detail")).to_contain_text("% of commits")


def test_configuration_text_stays_text(shared_cluster: LocalCluster, page: Page) -> None:
    # A node refuses such an address in its configuration, so the test substitutes the response.
    markup = f"<b>{'site' * 50}&amp;</b>:1"
    status = shared_cluster.get_status(0)
    status["nodes"][1]["client_address"] = markup
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(shared_cluster.get_monitor_url(0))
    expect(page.locator("#nodes tr:nth-child(2) td:last-child")).to_have_text(markup)
    expect(page.locator("#nodes b")).to_have_count(0)
    assert page.evaluate(COUNT_OVERFLOWING_ELEMENTS) == 0
