package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A message or signal in a {@link MessageLog}. Only the start of its TTL changes once it is
 * appended.
 */
public final class BufferedMessage {
  private static final ByteString MESSAGE_ID_TAG = ByteString.copyFromUtf8("M");
  private static final ByteString REQUEST_ID_TAG = ByteString.copyFromUtf8("R");

  /** About the size of the numeric fields and the length prefixes. */
  private static final int OVERHEAD_BYTES = 40;

  private final long publishTimeMillis;
  private final long timeToLiveMillis;
  private final ByteString messageId;

  /** Empty while {@link #variableLoader} is set. */
  private ByteString variables;

  private @Nullable Supplier<ByteString> variableLoader;

  /** The size of the variables if they have a record of their own, and otherwise 0. */
  private int externalVariableBytes;

  private ByteString requestId = ByteString.EMPTY;

  /** Relative to {@link #publishTimeMillis}. */
  private long requestRetentionMillis;

  private List<String> startProcessIds = List.of();
  long key;
  long position;

  /** By how much the start of the TTL follows the publication. */
  private long restartDelayMillis;

  /** {@code messageId} is UTF-8, and empty if the message has none. */
  public BufferedMessage(
      long publishTimeMillis, long timeToLiveMillis, ByteString messageId, ByteString variables) {
    this.publishTimeMillis = publishTimeMillis;
    this.timeToLiveMillis = timeToLiveMillis;
    this.messageId = messageId;
    this.variables = variables;
  }

  public long getKey() {
    return key;
  }

  public long getPosition() {
    return position;
  }

  public long getPublishTimeMillis() {
    return publishTimeMillis;
  }

  /**
   * Returns the first instant at which the TTL has ended, or 0 without a TTL. Such a message is
   * dropped once it is no longer live, and no delayed wait can match it.
   */
  public long getExpiryMillis() {
    return timeToLiveMillis == 0 ? 0 : publishTimeMillis + restartDelayMillis + timeToLiveMillis;
  }

  public long getTimeToLiveMillis() {
    return timeToLiveMillis;
  }

  public ByteString getMessageId() {
    return messageId;
  }

  /** May read a record of megabytes, so the caller must check the budget first. */
  public ByteString getVariables() {
    if (variableLoader != null) {
      variables = variableLoader.get();
      variableLoader = null;
    }
    return variables;
  }

  /** Returns the size of the variables without reading them. */
  public int getVariableBytes() {
    return hasExternalVariables() ? externalVariableBytes : variables.size();
  }

  boolean hasExternalVariables() {
    return externalVariableBytes > 0;
  }

  /** Omits the variables from the message's encoding. The caller stores them. */
  void markVariablesExternal() {
    externalVariableBytes = variables.size();
  }

  void setVariableLoader(Supplier<ByteString> loader) {
    variableLoader = loader;
  }

  /** Makes the TTL count from {@code timeMillis}, if later. Returns whether the expiry changed. */
  boolean restartTimeToLive(long timeMillis) {
    boolean isLater = timeToLiveMillis > 0 && timeMillis > publishTimeMillis + restartDelayMillis;
    if (isLater) {
      restartDelayMillis = timeMillis - publishTimeMillis;
    }
    return isLater;
  }

  public ByteString getRequestId() {
    return requestId;
  }

  public long getRequestExpiryMillis() {
    return publishTimeMillis + requestRetentionMillis;
  }

  /** Makes this entry also the record of the request that published it. */
  public void setRequest(ByteString id, long retentionMillis) {
    requestId = id;
    requestRetentionMillis = retentionMillis;
  }

  /** Returns the processes that had a start event for this message when it was published. */
  public List<String> getStartProcessIds() {
    return startProcessIds;
  }

  public void setStartProcessIds(List<String> processIds) {
    startProcessIds = processIds;
  }

  /** Returns the time after which the entry is needed neither as message nor as request record. */
  long getPurgeTimeMillis() {
    return Math.max(getExpiryMillis(), getRequestExpiryMillis());
  }

  /**
   * Returns the tokens under which a duplicate or a retry finds this message. A message id suffices
   * for both if it cannot be reused while the request may still be retried.
   */
  List<ByteString> getTokens() {
    List<ByteString> tokens = new ArrayList<>(2);
    if (!messageId.isEmpty()) {
      tokens.add(MESSAGE_ID_TAG.concat(messageId));
    }
    boolean isIdReusable = timeToLiveMillis < 2 * Limits.REQUEST_RETENTION_MILLIS;
    if (!requestId.isEmpty() && (tokens.isEmpty() || isIdReusable)) {
      tokens.add(REQUEST_ID_TAG.concat(requestId));
    }
    return tokens;
  }

  static int computeFingerprint(ByteString token) {
    CRC32C crc = new CRC32C();
    crc.update(token.toByteArray());
    return (int) crc.getValue();
  }

  static long computePurgeTimeMillis(List<BufferedMessage> messages) {
    long timeMillis = 0;
    for (int index = 0; index < messages.size(); index++) {
      BufferedMessage message = messages.get(index);
      timeMillis = Math.max(timeMillis, message.getPurgeTimeMillis());
    }
    return timeMillis;
  }

  static int estimateSizeBytes(List<BufferedMessage> messages) {
    int sizeBytes = 0;
    for (int index = 0; index < messages.size(); index++) {
      BufferedMessage message = messages.get(index);
      sizeBytes += OVERHEAD_BYTES + message.messageId.size() + message.requestId.size();
      sizeBytes += message.getInlineVariables().size();
      for (int idIndex = 0; idIndex < message.startProcessIds.size(); idIndex++) {
        sizeBytes += message.startProcessIds.get(idIndex).length();
      }
    }
    return sizeBytes;
  }

  /** Returns a mutable list of the messages of {@code page}. */
  static List<BufferedMessage> decodeList(RecordReader reader, long page) {
    int count = reader.readInt();
    List<BufferedMessage> messages = new ArrayList<>(count + 1);
    for (int index = 0; index < count; index++) {
      BufferedMessage message =
          new BufferedMessage(
              reader.readLong(),
              // Version 1 acknowledged a message without a TTL before its subscriber had arrived.
              Math.max(reader.readLong(), reader.getVersion() < 2 ? 1 : 0),
              reader.readByteString(),
              reader.readByteString());
      message.setRequest(reader.readByteString(), reader.readLong());
      message.startProcessIds = reader.readStrings();
      message.key = reader.readKey();
      message.position = getBasePosition(page, reader.getVersion()) + reader.readLong();
      if (reader.getVersion() >= 3) {
        message.restartDelayMillis = reader.readLong();
        message.externalVariableBytes = reader.readInt();
      }
      messages.add(message);
    }
    return messages;
  }

  static void encodeList(List<BufferedMessage> messages, RecordWriter writer, long page) {
    writer.writeLong(messages.size());
    for (int index = 0; index < messages.size(); index++) {
      BufferedMessage message = messages.get(index);
      writer.writeLong(message.publishTimeMillis);
      writer.writeLong(message.timeToLiveMillis);
      writer.writeByteString(message.messageId);
      writer.writeByteString(message.getInlineVariables());
      writer.writeByteString(message.requestId);
      writer.writeLong(message.requestRetentionMillis);
      writer.writeStrings(message.startProcessIds);
      writer.writeKey(message.key);
      writer.writeLong(message.position - getBasePosition(page, writer.getVersion()));
      writer.writeLong(message.restartDelayMillis);
      writer.writeLong(message.externalVariableBytes);
    }
  }

  private static long getBasePosition(long page, int version) {
    return version >= 5 ? page << MessageLog.PAGE_BITS : 0;
  }

  private ByteString getInlineVariables() {
    return hasExternalVariables() ? ByteString.EMPTY : variables;
  }
}
