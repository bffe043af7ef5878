package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.PageRun;
import io.tierflow.runtime.KeyRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Maps the tokens of messages in indexed pages and in runs to their pages. */
final class DedupRecords {
  private final Transaction transaction;
  private final Channel channel;

  DedupRecords(Transaction transaction, Channel channel) {
    this.transaction = transaction;
    this.channel = channel;
  }

  static List<ByteString> getTokens(List<BufferedMessage> messages) {
    List<ByteString> tokens = new ArrayList<>();
    for (BufferedMessage message : messages) {
      tokens.addAll(message.getTokens());
    }
    return tokens;
  }

  /** Returns, per token, the latest indexed page and the latest page of each run that has it. */
  List<Long> findPages(List<ByteString> tokens, boolean hasIndexedPages, List<PageRun> runs) {
    List<ByteString> keys = new ArrayList<>();
    for (ByteString token : tokens) {
      if (hasIndexedPages) {
        keys.add(createKey(token));
      }
      for (PageRun run : runs) {
        keys.add(createKey(run, token));
      }
    }
    keys.forEach(transaction::prefetchKey);
    List<Long> pages = new ArrayList<>(0);
    for (ByteString key : keys) {
      ByteString pageNumber = transaction.get(key);
      if (pageNumber != null) {
        pages.add(KeyBuilder.readLastLong(pageNumber));
      }
    }
    return pages;
  }

  void putIndexedPage(long page, List<BufferedMessage> messages) {
    getTokens(messages).forEach(token -> transaction.put(createKey(token), encodePageNumber(page)));
  }

  void putRunPage(PageRun run, long page, List<BufferedMessage> messages) {
    ByteString pageNumber = encodePageNumber(page);
    getTokens(messages).forEach(token -> transaction.put(createKey(run, token), pageNumber));
  }

  void deleteIndexedPage(long page, List<BufferedMessage> messages) {
    List<ByteString> keys = getTokens(messages).stream().map(this::createKey).toList();
    keys.forEach(transaction::prefetchKey);
    for (ByteString key : keys) {
      // A later message may have reused the expired message id.
      if (encodePageNumber(page).equals(transaction.get(key))) {
        transaction.delete(key);
      }
    }
  }

  void deleteRunPage(PageRun run, List<BufferedMessage> messages) {
    getTokens(messages).forEach(token -> transaction.delete(createKey(run, token)));
  }

  void deleteRun(PageRun run) {
    KeyRange range = startKey(run).buildRange();
    transaction.deleteRange(range.start(), range.end());
  }

  private static ByteString encodePageNumber(long page) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(page).array());
  }

  private KeyBuilder startKey(PageRun run) {
    return channel.startKey(RecordKind.RUN_DEDUP).addLong(run.getId());
  }

  private ByteString createKey(PageRun run, ByteString token) {
    return startKey(run).addBytes(token.toByteArray()).build();
  }

  private ByteString createKey(ByteString token) {
    return channel.startKey(RecordKind.MESSAGE_DEDUP).addBytes(token.toByteArray()).build();
  }
}
