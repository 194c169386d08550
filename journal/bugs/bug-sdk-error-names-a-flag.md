# An error of the Rust SDK named a command-line flag

**Found by** the developers, from reading.

**Symptom and cause.** When too few copies of the history remained, `Error::UnsafeChange` advised `--min-history-copies`, which a program
cannot pass. The SDK built the command's text.

**Fix.** The SDK names its parameter `min_history_copies`, and the command substitutes its flag. It costs nothing.

**Test.** `the_sdk_and_the_command_name_their_own_option_for_history_copies`, in
`crates/cli/tests/processes/reconfiguration/retirement.rs`.
