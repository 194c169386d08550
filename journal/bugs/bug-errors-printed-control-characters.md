# Errors printed an input's control characters

**Found by:** an independent test of the clients.

**How it showed:** `append --records` printed the name of an unknown field with its escape sequences and line feeds. So did the errors of TOML files.

**Cause:** Parsers quote names as they are, and only some callers replaced the characters.

**Fix:** The function that writes the command's errors and progress replaces every display control but the line feed, which long messages need. A record's error has no line feed either.

**Test:** `test_errors_print_no_control_character_of_an_input`.
