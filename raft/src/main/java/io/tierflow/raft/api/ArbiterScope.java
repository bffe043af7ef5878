package io.tierflow.raft.api;

/**
 * Selects the demotions that the control group arbitrates. Only availability depends on it, since
 * the demoting configuration stores the decision. See journal/arbiter.md.
 */
@FunctionalInterface
public interface ArbiterScope {
  ArbiterScope NONE = (_, _) -> false;

  /** Whether node {@code nodeId} is recorded as down, by a control group that can arbitrate. */
  boolean coversVoter(int groupId, int nodeId);
}
