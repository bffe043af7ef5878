package io.tierflow.engine.state.message;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads and writes the page records of a {@link MessageLog}.
 *
 * <p>A page is small, because large variables have a record of their own, which only a delivery or
 * a list reads. A large message fills the tail, so it is the last of its page. The pages of record
 * versions 1 and 2 contain all variables: each is read with a reservation and never prefetched.
 */
public final class MessagePages {
  static final int MAX_INLINE_VARIABLE_KIBIBYTES = 16;

  /** A loop over pages ends at this total of the transaction's reads, far below their limit. */
  private static final long MAX_READ_BYTES = 8 << 20;

  private final SlotRecords state;
  private final Channel channel;
  private final TimeToLiveRestarts restarts;

  /**
   * Immutable while it is empty, like {@link #absentPages}. Most transactions use only the tail.
   */
  private Map<Long, List<BufferedMessage>> loadedPages = Map.of();

  /** The loaded pages that have no record. A page whose messages were removed keeps its record. */
  private Set<Long> absentPages = Set.of();

  /**
   * A public key whose counter replaces the correlation key and the name in the keys of the pages,
   * or 0. From record version 5.
   */
  private long prefixKey;

  MessagePages(
      SlotRecords state, Channel channel, TimeToLiveRestarts restarts, RecordReader reader) {
    this.state = state;
    this.channel = channel;
    this.restarts = restarts;
    this.prefixKey = reader.getVersion() >= 5 ? reader.readKey() : 0;
  }

  void encodePrefix(RecordWriter writer) {
    if (writer.getVersion() >= 5) {
      writer.writeKey(prefixKey);
    }
  }

  /** Gives all later pages short keys. Requires that the channel has no page record. */
  void assignPrefix() {
    if (prefixKey == 0) {
      prefixKey = state.getTransaction().generateKey();
    }
  }

  /** Returns whether the transaction may read a further page of any size. */
  public boolean hasReadCapacity() {
    return state.getTransaction().getWorkMeter().getReadBytes() < MAX_READ_BYTES;
  }

  /** Returns whether a loop that can continue in another transaction may read a further page. */
  boolean allowsRead() {
    return state.getBudget().allowsDelivery() && hasReadCapacity();
  }

  boolean mayBeLarge(long page) {
    return page < channel.getAttributes().getLargePageEnd();
  }

  boolean isLoaded(long page) {
    return loadedPages.containsKey(page);
  }

  List<BufferedMessage> readPage(long page) {
    return editLoadedPages().computeIfAbsent(page, this::loadPage);
  }

  boolean hasRecord(long page) {
    readPage(page);
    return !absentPages.contains(page);
  }

  void prefetchPage(long page) {
    if (!mayBeLarge(page)) {
      state.getTransaction().prefetchKey(startKey(page).build());
    }
  }

  void applyRestarts() {
    loadedPages.values().forEach(restarts::applyRestarts);
  }

  /** Lets the transaction read a page that it creates at its end. */
  void addUnwrittenPage(long page, List<BufferedMessage> messages) {
    editLoadedPages().put(page, messages);
  }

  /** Writes a new page, and returns the size of its records in bytes. */
  int createPage(long page, List<BufferedMessage> messages) {
    if (messages.isEmpty()
        || messages.getLast().getVariableBytes() <= MAX_INLINE_VARIABLE_KIBIBYTES * 1024) {
      return putPage(page, messages);
    }
    BufferedMessage last = messages.getLast();
    state.getTransaction().put(createVariablesKey(page), last.getVariables());
    last.markVariablesExternal();
    return putPage(page, messages) + last.getVariableBytes();
  }

  /** Returns the size of the page's record in bytes. */
  int putPage(long page, List<BufferedMessage> messages) {
    RecordWriter writer =
        new RecordWriter(
            state.getTransaction().getFeatureLevel(),
            BufferedMessage.estimateSizeBytes(messages),
            prefixKey);
    BufferedMessage.encodeList(messages, writer, page);
    ByteString bytes = writer.toSection().asByteString();
    state.getTransaction().put(startKey(page).build(), bytes);
    editLoadedPages().put(page, messages);
    return bytes.size();
  }

  void removeMessage(long page, long position) {
    List<BufferedMessage> messages = new ArrayList<>(readPage(page));
    boolean hadVariables = hasVariablesRecord(messages);
    if (messages.removeIf(message -> message.getPosition() == position)) {
      putPage(page, messages);
      if (hadVariables && !hasVariablesRecord(messages)) {
        state.getTransaction().delete(createVariablesKey(page));
      }
    }
  }

  void deletePage(long page) {
    deletePage(page, hasVariablesRecord(readPage(page)));
  }

  /** Deletes a page without reading it. */
  void deletePage(long page, boolean mayHaveVariablesRecord) {
    state.getTransaction().delete(startKey(page).build());
    if (mayHaveVariablesRecord) {
      state.getTransaction().delete(createVariablesKey(page));
    }
    editLoadedPages().put(page, List.of());
    markAbsent(page);
  }

  /** The range includes the pages' variables, whose keys extend those of the pages. */
  void deletePages(long startPage, long endPage) {
    state.getTransaction().deleteRange(startKey(startPage).build(), startKey(endPage).build());
  }

  private Map<Long, List<BufferedMessage>> editLoadedPages() {
    loadedPages = loadedPages.isEmpty() ? new HashMap<>() : loadedPages;
    return loadedPages;
  }

  private void markAbsent(long page) {
    absentPages = absentPages.isEmpty() ? new HashSet<>() : absentPages;
    absentPages.add(page);
  }

  private List<BufferedMessage> loadPage(long page) {
    Transaction transaction = state.getTransaction();
    state.getBudget().chargeRead();
    if (mayBeLarge(page)) {
      transaction.reserveMemory(Limits.MAX_PAYLOAD_BYTES);
    }
    ByteString stored = transaction.get(startKey(page).build());
    if (stored == null) {
      markAbsent(page);
      return List.of();
    }
    List<BufferedMessage> messages =
        BufferedMessage.decodeList(new RecordReader(RecordSection.of(stored), prefixKey), page);
    restarts.applyRestarts(messages);
    if (hasVariablesRecord(messages)) {
      BufferedMessage last = messages.getLast();
      last.setVariableLoader(() -> loadVariables(page, last.getVariableBytes()));
    }
    return messages;
  }

  private ByteString loadVariables(long page, int byteCount) {
    state.getBudget().chargeRead();
    state.getTransaction().reserveMemory(byteCount);
    return requireNonNull(state.getTransaction().get(createVariablesKey(page)));
  }

  private static boolean hasVariablesRecord(List<BufferedMessage> messages) {
    return !messages.isEmpty() && messages.getLast().hasExternalVariables();
  }

  private ByteString createVariablesKey(long page) {
    return startKey(page).addLong(0).build();
  }

  private KeyBuilder startKey(long page) {
    return prefixKey == 0
        ? channel.startKey(RecordKind.MESSAGE_PAGE).addLong(page)
        : state
            .startKey(RecordKind.MESSAGE_PAGE)
            .addCompactLong(Keys.getCounter(prefixKey))
            .addCompactLong(page);
  }
}
