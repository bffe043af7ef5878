package io.tierflow.runtime;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The answer to the read of one key. {@code value} is null if the key is absent. */
public record ReadResult(@Nullable ByteString value) {}
