package io.tierflow.transport;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.NodeHeartbeat;
import io.tierflow.protocol.schema.SlotCommand;
import io.tierflow.protocol.schema.SlotCommandBatch;
import java.util.SplittableRandom;

/** Envelopes for tests. */
final class Envelopes {
  static final Envelope HEARTBEAT =
      Envelope.newBuilder().setHeartbeat(NodeHeartbeat.getDefaultInstance()).build();

  private Envelopes() {}

  static Envelope createEnvelope(int number, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(number).nextBytes(payload);
    SlotCommand.Builder command =
        SlotCommand.newBuilder().setSlot(number).setPayload(ByteString.copyFrom(payload));
    return Envelope.newBuilder()
        .setSlotCommands(SlotCommandBatch.newBuilder().addCommands(command))
        .build();
  }
}
