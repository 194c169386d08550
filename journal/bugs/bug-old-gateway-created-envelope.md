# A gateway of 0.7.0 turned a customer's payload into an envelope

**Found by:** an independent test of the clients.

**How it showed:** It ran past the activation, relayed bytes that start with the marker, and a third bank could read the entry.

**Cause:** Its open call outlived the activation, and it learns an epoch only from a receipt or a new call.

**Fix:** An activation ends open calls. A call from before it cannot append an envelope in the meantime.

**Cost:** Writers reconnect once.

**Test:** `a_call_from_before_the_activation_cannot_append_an_envelope`.
