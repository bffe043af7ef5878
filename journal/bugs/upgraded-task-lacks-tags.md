# User tasks and incidents of earlier releases lacked their tags and root

**Found by** an independent model tester of operators' tools (`scripts/operator/upgraded-task-lacks-tags.py`).

**Symptom.** After an upgrade from 0.1.0 or 0.2.0, a tagged instance's user task had `tags: []`. Tasks and incidents had a null `rootProcessInstanceKey`.

**Cause.** Lists and instance queries return the stored views, which have those fields only since format 3.

**Fix.** An incident's record has always referred to its root instance, so its view takes the key from there.
For an old task, the list adds a hit with `reads_attributes`, and the gateway copies the root and the tags from that hit's response.
If the task has ended meanwhile, the scan is repeated, and reads only the attributes that it still lacks.

**Rejected.** An instance query per record of the complete page: it reads variables, and waits for an unsettled instance, which would block the whole list.
A task that ended meanwhile could only be dropped, and the page would lack its replacement.

**Cost.** One read per listed task of an earlier release, 16 at a time per scan. The stored format is unchanged.

**Tests.** `SearchFixtureTest.listsTasksAndIncidentsWithTheAttributesOfTheirRoot`, on data of both releases with a called process, and `RecordListingsTest`.
