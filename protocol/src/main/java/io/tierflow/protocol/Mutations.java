package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tierflow.protocol.schema.Mutation;

/** Creates mutations, and refuses those that a newer build wrote. */
public final class Mutations {
  private Mutations() {}

  public static Mutation createDelete(ByteString key) {
    return Mutation.newBuilder().setKey(key).setDelete(true).build();
  }

  /**
   * Throws if {@code message} has a field that this build does not know. In a log entry or a
   * mutation, such a field changes the effect, so ignoring it would make replicas diverge.
   */
  public static void checkKnownFields(Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw new UnknownFormatException(
          "a %s with the fields %s"
              .formatted(
                  message.getDescriptorForType().getName(),
                  message.getUnknownFields().asMap().keySet()));
    }
  }
}
