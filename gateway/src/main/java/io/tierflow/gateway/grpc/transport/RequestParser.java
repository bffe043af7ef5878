package io.tierflow.gateway.grpc.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.zip.GZIPInputStream;

/**
 * Parses the requests of one method. A parsed message can be a hundred times larger than its bytes.
 * Unknown fields are therefore discarded, and the number of values is limited.
 */
record RequestParser<Q>(Descriptor type, Parser<Q> parser, int maxBytes) {
  /**
   * Above the payload limit, so that most oversized payloads get an error that names that limit.
   */
  static final int MAX_MESSAGE_BYTES = 4 * Limits.MAX_PAYLOAD_BYTES;

  /** A watch keeps its request, and needs no token. */
  private static final int MAX_HEALTH_MESSAGE_BYTES = 1 << 10;

  /** The largest valid request is a feed's batch, with 7 values for each of 10,000 messages. */
  private static final int MAX_VALUE_COUNT = 100_000;

  static final String MALFORMED =
      "The request is missing, malformed, or has text that is not UTF-8";

  @SuppressWarnings("unchecked") // The prototype is a Q.
  static <Q> RequestParser<Q> create(MethodDescriptor<Q, ?> method, boolean isHealthCheck) {
    var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    return new RequestParser<>(
        prototype.getDescriptorForType(),
        (Parser<Q>) DiscardUnknownFieldsParser.wrap(prototype.getParserForType()),
        isHealthCheck ? MAX_HEALTH_MESSAGE_BYTES : MAX_MESSAGE_BYTES);
  }

  static String describeSizeLimit(int maxBytes) {
    return "The request has more than " + maxBytes + " bytes";
  }

  /** Throws InvalidRequestException. */
  Q parseRequest(byte[] received, boolean isCompressed) {
    try {
      byte[] bytes = isCompressed ? decompressRequest(received) : received;
      if (bytes.length > maxBytes) {
        throw new InvalidRequestException(describeSizeLimit(maxBytes));
      }
      Checks.requireCondition(
          bytes.length <= MAX_VALUE_COUNT
              || countValues(CodedInputStream.newInstance(bytes), type) <= MAX_VALUE_COUNT,
          "The request has more than " + MAX_VALUE_COUNT + " field values");
      return parser.parseFrom(bytes);
    } catch (IOException e) {
      throw new InvalidRequestException(MALFORMED);
    }
  }

  /** Returns up to one byte more than {@code maxBytes}. */
  private byte[] decompressRequest(byte[] compressed) throws IOException {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return input.readNBytes(maxBytes + 1);
    }
  }

  /** No request type is recursive. Each byte of a packed field counts as a value. */
  private static int countValues(CodedInputStream input, Descriptor type) throws IOException {
    int valueCount = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean hasLength = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (field != null && hasLength && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        valueCount += 1 + countValues(input, field.getMessageType());
        input.popLimit(outerLimit);
      } else {
        int startOffset = input.getTotalBytesRead();
        input.skipField(tag);
        if (field != null) {
          valueCount += field.isPackable() ? input.getTotalBytesRead() - startOffset : 1;
        }
      }
    }
    return valueCount;
  }
}
