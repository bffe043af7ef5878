package io.tierflow.gateway.validation;

import com.google.protobuf.ByteString;

/** Converts the JSON documents of commands to the text that clients expect. */
public final class JsonTexts {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  private JsonTexts() {}

  /** Returns the UTF-8 form of {@link #decodeObject}, without copying the document. */
  public static ByteString getObjectBytes(ByteString document) {
    return document.isEmpty() ? EMPTY_OBJECT : document;
  }

  /** Partitions send no bytes for an empty object, which clients cannot parse. */
  public static String decodeObject(ByteString document) {
    return document.isEmpty() ? "{}" : document.toStringUtf8();
  }
}
