package io.tierflow.simulation;

import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.workload.Commands;
import java.util.Base64;
import java.util.Random;

/** Text for tests that must fill a log or a disk, although the leader compresses values. */
final class Padding {
  private Padding() {}

  /** Returns a command that writes about 900 bytes to the log. */
  static Request.Builder setVariable(long instanceKey, long seed) {
    return Commands.setVariables(
        instanceKey, Commands.createVariables("padded").put("padding", createText(seed, 900)));
  }

  /** Returns a text that takes about {@code compressedBytes}. */
  static String createText(long seed, int compressedBytes) {
    byte[] bytes = new byte[compressedBytes];
    new Random(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
