package io.tierflow.gateway.api;

import com.google.protobuf.ByteString;

/** Converts the JSON documents of commands to the text that clients expect. */
public final class JsonTexts {
  private JsonTexts() {}

  /** Partitions send no bytes for an empty object, which clients cannot parse. */
  public static String decodeObject(ByteString document) {
    return document.isEmpty() ? "{}" : document.toStringUtf8();
  }
}
