package io.tierflow.partition.commit;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.schema.EventAnswer;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * The newest event pages of one term, in the order of their transactions, and the changes of slot
 * owners between them. It saves a reader that keeps up one seek per slot. It includes uncommitted
 * pages, so what is read from it must leave as an effect.
 */
public final class EventBuffer {
  private static final int MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private sealed interface Entry {
    default int getSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + (this instanceof Page page ? page.value().size() : 0);
    }
  }

  private record Page(ByteString key, ByteString value) implements Entry {}

  private record Move(SlotRange slots) implements Entry {}

  /** Those from {@link #getFirstSequence} to {@link #endSequence} exclusive. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private long endSequence;
  private long minNeededSequence = Long.MAX_VALUE;
  private long sizeBytes;
  private long writtenBytes;
  private long moveCount;

  public void addPage(ByteString key, ByteString value) {
    writtenBytes += key.size() + value.size();
    addEntry(new Page(key, value));
  }

  public void addMove(SlotRange slots) {
    moveCount++;
    addEntry(new Move(slots));
  }

  /** Drops the entries before {@code sequence}, now and as they are added. */
  public void retainFrom(long sequence) {
    minNeededSequence = sequence;
    trimEntries();
  }

  public long getFirstSequence() {
    return endSequence - entries.size();
  }

  public long getEndSequence() {
    return endSequence;
  }

  /** Returns the size of all pages of this term. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getMoveCount() {
    return moveCount;
  }

  /** Adds the entries from {@code sequence} on, which must be retained, and the next sequence. */
  public void copyEntries(long sequence, int maxBytes, EventAnswer.Builder answer) {
    long nextSequence = getFirstSequence();
    long copiedBytes = 0;
    for (Iterator<Entry> rest = entries.iterator(); rest.hasNext() && copiedBytes < maxBytes; ) {
      Entry entry = rest.next();
      if (nextSequence++ >= sequence) {
        copiedBytes += entry.getSizeBytes();
        switch (entry) {
          case Page page -> answer.addLivePages(EventPages.createPage(page.key(), page.value()));
          case Move(SlotRange slots) ->
              IntStream.range(slots.getStart(), slots.getEnd()).forEach(answer::addMovedSlots);
        }
      }
    }
    answer.setNextSequence(nextSequence);
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    endSequence++;
    sizeBytes += entry.getSizeBytes();
    trimEntries();
  }

  private void trimEntries() {
    while (!entries.isEmpty()
        && (sizeBytes > MAX_BYTES || getFirstSequence() < minNeededSequence)) {
      sizeBytes -= entries.removeFirst().getSizeBytes();
    }
  }
}
