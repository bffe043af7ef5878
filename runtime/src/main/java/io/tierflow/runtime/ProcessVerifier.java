package io.tierflow.runtime;

import io.tierflow.protocol.schema.ProcessCheck;
import java.util.function.Consumer;

/**
 * A network's knowledge of which process is each node. It lets one node dial a peer on behalf of
 * another. Confined to the listener's loop, except for {@link #getLocalProcessId}.
 */
public interface ProcessVerifier {
  /** Verifies no process, so nothing is relayed. */
  ProcessVerifier NONE =
      new ProcessVerifier() {
        @Override
        public long getLocalProcessId() {
          return 1;
        }

        @Override
        public long getProcessId(int nodeId) {
          return 0;
        }

        @Override
        public long getVerificationCount(int nodeId) {
          return 0;
        }

        @Override
        public void identifyProcess(int nodeId, Consumer<ProcessCheck.Answer> callback) {}

        @Override
        public void acceptAnswer(int nodeId, long verificationCount, ProcessCheck.Answer answer) {}
      };

  /** Never returns 0. */
  long getLocalProcessId();

  /** Returns the node's verified process once no crash can make this node forget it, or else 0. */
  long getProcessId(int nodeId);

  /** Counts the changes of the node's verified process. */
  long getVerificationCount(int nodeId);

  /** Dials the node's address anew. {@code callback} runs only if its current process answers. */
  void identifyProcess(int nodeId, Consumer<ProcessCheck.Answer> callback);

  /**
   * Treats the result of another node's {@link #identifyProcess} as that of an own dial.
   *
   * @param verificationCount the result of {@link #getVerificationCount} before that dial began
   * @throws IdentityConflictException if the answer shows that this process is superseded
   */
  void acceptAnswer(int nodeId, long verificationCount, ProcessCheck.Answer answer);
}
