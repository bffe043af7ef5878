package io.tierflow.runtime;

import com.google.protobuf.ByteString;

/** The keys from {@code start} inclusive to {@code end} exclusive, in unsigned byte order. */
public record KeyRange(ByteString start, ByteString end) {
  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  /** Returns the part of this range that follows {@code key}. */
  public KeyRange getRangeAfter(ByteString key) {
    return new KeyRange(key.concat(ZERO_BYTE), end);
  }
}
