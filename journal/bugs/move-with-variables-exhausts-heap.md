# One move with variables ended each leader in turn

- **Found by** an independent test of 0.4.0.
- **Symptom.** A move of 4,000 loop instances with a variable of 300 KB exhausted the heap. As a stored batch it did so again after each restart.
- **Cause.** Each activation parsed and kept its own copy, and nothing counted bytes before the write. Moves, skips and the new waits of a migration multiplied in the same way.
- **Fix.** An instruction is parsed once and set once per scope. `RepairBudget` counts variables, elements and waits before each is added, and reserves their memory. `ElementSearch` reserves memory for what it reads. The write limit is now a refusal, and no internal error.
- **Cost.** A repair that sets over 16 MiB of variables, or adds over 30,000 elements and waits, is refused.
- **Test.** `RepairLimitTest`.
