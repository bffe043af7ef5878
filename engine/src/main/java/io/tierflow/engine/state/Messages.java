package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.MessageRecord;
import io.tierflow.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The times and deduplication tokens of a stored message. */
public final class Messages {
  private static final ByteString MESSAGE_ID_TAG = ByteString.copyFromUtf8("M");
  private static final ByteString REQUEST_ID_TAG = ByteString.copyFromUtf8("R");

  private Messages() {}

  /** Returns the first instant at which the TTL has ended. */
  public static long getExpiryMillis(MessageRecord message) {
    return message.getPublishTimeMillis() + message.getTimeToLiveMillis();
  }

  /** Returns the time after which the entry is needed neither as message nor as request record. */
  static long getPurgeTimeMillis(MessageRecord message) {
    return message.getPublishTimeMillis()
        + Math.max(message.getTimeToLiveMillis(), message.getRequestRetentionMillis());
  }

  /**
   * Returns the tokens under which a duplicate or a retry finds {@code message}. A message id
   * suffices for both if it cannot be reused while the request may still be retried.
   */
  static List<ByteString> getTokens(MessageRecord message) {
    List<ByteString> tokens = new ArrayList<>(2);
    if (!message.getMessageId().isEmpty()) {
      tokens.add(MESSAGE_ID_TAG.concat(message.getMessageIdBytes()));
    }
    boolean isIdReusable = message.getTimeToLiveMillis() < 2 * Limits.REQUEST_RETENTION_MILLIS;
    if (!message.getRequestId().isEmpty() && (tokens.isEmpty() || isIdReusable)) {
      tokens.add(REQUEST_ID_TAG.concat(message.getRequestId()));
    }
    return tokens;
  }

  static int computeFingerprint(ByteString token) {
    CRC32C crc = new CRC32C();
    crc.update(token.toByteArray());
    return (int) crc.getValue();
  }
}
