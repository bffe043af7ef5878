# Large messages blocked their key and exhausted the heap

**Found by** an independent model tester of messages, and an independent stress tester.

**Symptom.** With 64 MiB of messages on one key, publications got 500, waits hung, and the purge stopped. 80 such keys that expired together ended one leader
after another with `OutOfMemoryError`.

**Cause.** A page contained its messages' variables, and the budget counted pages. Five loops could exceed the limit of 64 MiB of reads. Each parked task pinned
its pages and 8 prefetched ones without a reservation.

**Fix.** Variables above 16 KiB get a record of their own, which is read with a reservation, and only for a delivery or a list. A budget in bytes alone was
the first plan. It cannot bound a transaction that needs the first message of each of 100 names, and it would livelock if those reads left no room for the delivery.
Old pages keep their layout, so the loops also end after 8 MiB and store their progress, and old pages are read with a reservation.

**Cost.** One more put, read and delete per large message, and 2 bytes per message. Old pages are not prefetched.

**Test.** `MessageStoreTest`, and `StoredMessageTest` on a state that release 0.2.0 wrote. The in-memory host now has the limit on reads, and measures unreserved pages.
