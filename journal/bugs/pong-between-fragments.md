# A pong between two fragments closed a WebSocket

Found by a model's audit of the RPC server.

**Cause.** `soketto` returns from `receive` at a pong, and forgets the partial message. The next fragment is then a protocol error.

**Fix.** The reader that already follows the frame headers turns such a pong into a ping, which the library handles without returning.

**Cost.** The client gets an unsolicited pong, which RFC 6455 allows. That pong does not extend the time for its message.

**Test.** `message_with_a_pong_between_its_fragments_is_answered`.
