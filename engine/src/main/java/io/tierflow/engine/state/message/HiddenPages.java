package io.tierflow.engine.state.message;

import static io.tierflow.engine.state.message.MessageLog.PAGE_BITS;

import io.tierflow.engine.schema.ChannelAttributes;
import io.tierflow.engine.state.SlotRecords;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a log of record version 1 or 2. Its first indexed page can be beyond indexed pages and
 * beyond the tail, whose messages no search has then ever found. It can also count an empty page
 * that has no expiry task. A task therefore visits each page once, and nothing is purged meanwhile.
 */
public final class HiddenPages {
  private final SlotRecords state;
  private final Channel channel;
  private final MessageLog log;
  private final ChannelAttributes.Builder attributes;

  HiddenPages(SlotRecords state, Channel channel) {
    this.state = state;
    this.channel = channel;
    log = channel.getLog();
    attributes = channel.editAttributes();
  }

  /**
   * Returns the next hidden message, which stays hidden, so the caller must publish a copy. Returns
   * null if the budget is spent, or if the repair is finished and its position cleared.
   */
  public @Nullable BufferedMessage takeNextMessage() {
    do {
      long position = attributes.getRepairPosition();
      long page = position >>> PAGE_BITS;
      if (!log.hasIndexedPages() || page >= log.getTailPage()) {
        attributes.clearRepairPosition();
        return null;
      }
      long nextPage = log.skipUnindexedPage(page);
      if (nextPage == page && log.readPage(page).isEmpty()) {
        log.deleteIndexedPage(page);
        continue;
      }
      if (nextPage == page && log.isHidden(page)) {
        for (BufferedMessage message : log.readPage(page)) {
          if (message.getPosition() >= position) {
            attributes.setRepairPosition(message.getPosition() + 1);
            return message;
          }
        }
      }
      attributes.setRepairPosition(Math.max(nextPage, page + 1) << PAGE_BITS);
    } while (log.getPages().allowsRead());
    return null;
  }

  /** Makes the pages visible that no consumer has passed, which keeps their messages in order. */
  void revealUnpassedPages() {
    // A search for start messages leaves no trace of how far it has come.
    if (!state.getDefinitions().getMessageStarts(channel.getName()).isEmpty()) {
      return;
    }
    long position = attributes.getRepairPosition();
    for (SubscriberGroup group : channel.getGroups().loadAll()) {
      if (group.getCursor().getPendingSubscriberKey() != 0) {
        return;
      }
      position = Math.max(position, group.getCursor().getPosition());
    }
    log.revealPages(Math.ceilDiv(position, 1L << PAGE_BITS));
  }
}
