# Operator commands reported outcomes that they had not checked

**Found by** independent model testers of the operator's tools. The wrong node of `confirm-disk` was read from the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `node remove`, `drain` and `add` with `--wait` printed "Done" after a cancellation | They waited only until the operation was no longer listed | They check the member afterwards. A drain also waits for a removal that replaces it |
| `resize --wait` succeeded after a cancelled growth | It counted the partitions with slots, and one moved slot makes that count right | The metadata records whether the last resize was cancelled |
| An applied resize was reported as refused | Any `UNAVAILABLE` led to a repeat on the next node | A read selects the node, and the operation is sent once |
| `continue-without` succeeded although no group continued | Nodes answer before any replica has acted | It is refused if no group can use it, and otherwise waits up to 15 s for leaders |
| `confirm-disk` could confirm another node's disk | It dials a recorded address, and sent no id | The node compares the id |
| A node's refusal read "No node answered" | The status code does not show who generated it | The trailers' content type does |
| `--wait` reported only "No node answered" when the only node of `--address` was killed, although the operation continued | A failed progress query had the error of an unsent command | The error says that the operation was accepted and continues. The exit code stays 1. With further addresses, the wait already continued |
| A stack trace for an IPv6 address or a port above 65535 | The address was pasted into a URI | It is parsed |

**Rejected.** Judging a resize by even slot counts: a move for load may follow at once, and would read as a cancellation.
Waiting for a node that does not answer: it may never return, and the command would never end.

**Cost.** One more read before each operation, up to 0.5 s while a node is down. One field in the metadata.

**Test.** `OperatorCommandsTest`, `AdminClientTest` and `ReturningNodeTest`.
