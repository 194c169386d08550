//! Parsing of fault schedules, and the order and nodes of their events.

use std::time::Duration;

use nuvale_bench::faults::{FaultQueue, FaultSchedule};
use nuvale_types::NodeId;

fn create_queue(text: &str) -> Result<FaultQueue, String> {
    let schedule = FaultSchedule::parse(text).map_err(|error| error.to_string())?;
    let queue = FaultQueue::new(&schedule, (0..7).map(NodeId).collect(), 10.0);
    queue.map_err(|error| error.to_string())
}

#[test]
fn an_undo_step_keeps_the_nodes_that_were_selected_before_the_leader_changed() {
    let mut queue = create_queue(
        r#"steps = [
            { at_s = 3, action = "slow", disk_factor = 4, nodes = ["Leader"] },
            { at_s = 1, action = "kill", nodes = ["leader", "leader+1", 3], duration_s = 2 },
            { at_s = 4, action = "pause", duration_s = 0.5 },
        ]"#,
    )
    .unwrap();
    assert!(queue.needs_leader());
    assert_eq!(queue.poll_event(Duration::from_millis(999), NodeId(6)), None);
    let mut events = Vec::new();
    while let Some(now) = queue.get_wake_time() {
        let leader_id = NodeId(if events.is_empty() { 6 } else { 1 });
        let event = queue.poll_event(now, leader_id).unwrap();
        let node_ids: Vec<_> = event.node_ids.iter().map(|node_id| node_id.0).collect();
        events.push(format!("{now:?} {} {node_ids:?}", event.action));
    }
    let expected = [
        "1s kill [0, 3, 6]",
        "3s restart [0, 3, 6]",
        "3s slow (CPU x1, disk x4, +0 ms) [1]",
        "4s pause [0, 1, 2, 3, 4, 5, 6]",
        "4.5s resume [0, 1, 2, 3, 4, 5, 6]",
    ];
    assert_eq!(events, expected);
}

#[test]
fn an_invalid_step_is_refused_with_its_cause() {
    for (fields, expected) in [
        (r#"at_s = 1, action = "crash""#, "unknown variant `crash`"),
        (r#"at_s = 1, action = "kill", node = [1]"#, "unknown field `node`"),
        (r#"at_s = 1, action = "slow", factor = 2"#, "unknown field `factor`"),
        (r#"at_s = 1, action = "behavior""#, "missing field `behavior`"),
        (r#"at_s = 1, action = "kill", nodes = ["follower"]"#, "invalid node \"follower\""),
        (r#"at_s = 1, action = "kill", nodes = [7]"#, "the cluster has no node 7"),
        (r#"at_s = 1, action = "heal", duration_s = 1"#, "takes no duration_s"),
        (r#"at_s = nan, action = "kill""#, "steps[0].at_s is NaN"),
        (r#"at_s = 9, action = "pause", duration_s = 2"#, "is 11, expected 0 to 10"),
    ] {
        let error = create_queue(&format!("steps = [{{ {fields} }}]")).err().expect(fields);
        assert!(error.contains(expected), "{fields}: {error}");
    }
}
