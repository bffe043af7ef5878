# Restoring the target of a slot move stalled the resize

- **Found by** an independent model tester of the core.
- **Symptom.** With one replica, no further slot moved after the target's node was restored or its disk discarded, and `status` showed no problem.
- **Cause.** The source never sent a chunk again that the target had acknowledged. After the last one, the slots stayed frozen.
- **Fix.** Each chunk says how many were acknowledged, and a target that has fewer makes the source start a new attempt. So does a finished move that is not recorded within 5 s.
- **Rejected.** Starting again at any acknowledgement that goes back: delayed ones do that too.
- **Cost.** While the control group is down, a finished move sends its first chunks again every 5 s.
- **Test.** `RestoreTest.moveStartsAgainAfterItsTargetIsRestored`; the script `core/restored-move-target-stalls-resize.py`.
