package io.tierflow.runtime;

import com.google.protobuf.ByteString;

/** One record of a key-value store. */
public record KeyValue(ByteString key, ByteString value) {}
