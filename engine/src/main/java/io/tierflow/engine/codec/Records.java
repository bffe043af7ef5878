package io.tierflow.engine.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.api.Transaction;
import io.tierflow.protocol.ByteRange;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes stored records and validated JSON, where a failure is a defect. */
public final class Records {
  private Records() {}

  public static <R> R parseRecord(Parser<R> parser, ByteString bytes) {
    try {
      return parser.parseFrom(createInput(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A record of " + bytes.size() + " bytes is malformed", e);
    }
  }

  /** Parses into {@code builder} and returns it, which saves the copy of an immutable message. */
  public static <B extends MessageLite.Builder> B mergeRecord(B builder, ByteString bytes) {
    try {
      builder.mergeFrom(createInput(bytes));
      return builder;
    } catch (IOException e) {
      throw new IllegalStateException("A record of " + bytes.size() + " bytes is malformed", e);
    }
  }

  /** Returns an input whose byte strings are views of {@code bytes}, not copies. */
  private static CodedInputStream createInput(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }

  public static <R> @Nullable R readRecord(
      Transaction transaction, ByteString key, Parser<R> parser) {
    ByteString bytes = transaction.get(key);
    return bytes == null ? null : parseRecord(parser, bytes);
  }

  /** Splits a variable document that the gateway has validated. */
  public static List<JsonVariable> splitVariables(ByteString document) {
    if (document.isEmpty()) {
      return List.of();
    }
    ByteRange range = ByteRange.of(document);
    return JsonDocuments.splitValidObject(
        range.array(), range.offset(), range.offset() + range.length());
  }

  public static ByteString joinVariables(Collection<JsonVariable> variables) {
    return UnsafeByteOperations.unsafeWrap(JsonDocuments.joinObject(variables));
  }
}
