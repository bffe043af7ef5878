package io.tierflow.engine.query;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.execution.message.UnconfirmedConsumers;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.MessageCursor;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ListMessages;
import io.tierflow.protocol.schema.MessagePosition;
import io.tierflow.protocol.schema.MessageView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lists one page of a correlation key's unexpired messages, by name and then by publication. */
public final class MessageListing {
  private static final int MAX_SPILLED_NAME_COUNT = 1_000;

  private final Execution execution;
  private final SearchCall call;
  private final ListMessages query;
  private final Mailbox mailbox;
  private final Page.Builder page = Page.newBuilder();

  /** The instances whose steps the page shows, and which the gateway must find settled. */
  private final Set<Long> unconfirmedKeys = new TreeSet<>();

  private int byteCount;

  public MessageListing(Execution execution, SearchCall call) {
    this.execution = execution;
    this.call = call;
    query = call.request().getListMessages();
    mailbox = execution.getState().getMailbox(query.getCorrelationKey());
  }

  /** Returns null if the response follows a scan for the key's message names. */
  public @Nullable Response startListing() {
    if (!query.getName().isEmpty() || !mailbox.hasSpilledChannels()) {
      return Response.newBuilder().setPage(readPage(List.of())).build();
    }
    List<KeyRange> ranges = List.of(mailbox.startKey(RecordKind.CHANNEL).buildRange());
    execution
        .getTransaction()
        .runAfterSuccess(() -> call.scanRanges(ranges, MAX_SPILLED_NAME_COUNT, this::onScanned));
    return null;
  }

  private void onScanned(List<List<KeyValue>> results) {
    if (call.tryRefuseMovedSlot()) {
      return;
    }
    List<String> names =
        results.getFirst().stream().map(entry -> Mailbox.parseChannelName(entry.value())).toList();
    if (names.size() == MAX_SPILLED_NAME_COUNT) {
      call.sendRejection(
          new Rejection(
              Response.Status.INVALID_ARGUMENT,
              "The correlation key has more than %d message names. Filter by name"
                  .formatted(MAX_SPILLED_NAME_COUNT)));
      return;
    }
    TransactionExecutor executor = execution.getExecutor();
    call.host()
        .submitTask(
            call.request().getSlot(),
            transaction ->
                executor.executeAction(
                    transaction,
                    resumed -> {
                      Page.Builder result = new MessageListing(resumed, call).readPage(names);
                      transaction.runAfterSuccess(() -> call.sendPage(result));
                    }));
  }

  private Page.Builder readPage(List<String> spilledNames) {
    NavigableSet<String> names = new TreeSet<>(spilledNames);
    if (query.getName().isEmpty()) {
      mailbox.getInlineChannels().forEach(channel -> names.add(channel.getName()));
      names.remove(Channel.SIGNAL_NAME);
    } else {
      names.add(query.getName());
    }
    MessagePosition start = query.getStart();
    for (String name : names.tailSet(start.getName())) {
      if (page.hasNextMessage()) {
        break;
      }
      if (!name.equals(start.getName())
          && !mailbox.getChannel(name).getLog().getPages().hasReadCapacity()) {
        page.getNextMessageBuilder().setName(name);
        break;
      }
      addMessages(mailbox.getChannel(name), name.equals(start.getName()) ? start.getPosition() : 0);
    }
    unconfirmedKeys.forEach(key -> page.addUnconfirmedHitsBuilder().setKey(key));
    return page;
  }

  /**
   * Sets the page's continuation if it is full, if the work budget is spent, or if the repair of
   * {@code channel} may still append copies of hidden messages.
   */
  private void addMessages(Channel channel, long startPosition) {
    MessageLog log = channel.getLog();

    long nowMillis = execution.getTimeMillis();
    long position = startPosition;
    while (position < log.getEndPosition()) {
      MessageLog.SearchResult result =
          log.searchMessages(
              position,
              next ->
                  next.getExpiryMillis() > nowMillis
                      || channel.getUnansweredMessages().isHeld(next));
      BufferedMessage message = result.message();
      if (message == null || !hasCapacity(message)) {
        position = result.position();
        break;
      }
      page.addMessages(describeMessage(channel, message));
      byteCount += message.getVariableBytes();
      position = message.getPosition() + 1;
    }
    if (position < log.getEndPosition() || channel.getAttributes().getRepairPosition() != 0) {
      page.getNextMessageBuilder().setName(channel.getName()).setPosition(position);
    }
  }

  private boolean hasCapacity(BufferedMessage message) {
    return page.getMessagesCount() == 0
        || (page.getMessagesCount() < SearchCall.clampLimit(query.getLimit())
            && byteCount + message.getVariableBytes() <= Limits.BATCH_BYTES
            && execution.getState().getBudget().allowsDelivery());
  }

  private MessageView.Builder describeMessage(Channel channel, BufferedMessage message) {
    long offsetMillis = execution.getTimeMillis() - execution.getCalendarMillis();
    MessageView.Builder view =
        MessageView.newBuilder()
            .setMessageKey(message.getKey())
            .setName(channel.getName())
            .setMessageIdBytes(message.getMessageId())
            .setPublishTimeMillis(message.getPublishTimeMillis() - offsetMillis)
            .setExpiryTimeMillis(
                Math.max(message.getExpiryMillis(), message.getPublishTimeMillis()) - offsetMillis)
            .setVariables(message.getVariables());
    view.setIsLive(channel.getUnansweredMessages().isHeld(message));
    addConsumers(view, channel, message);
    UnconfirmedConsumers.findInstanceKeys(channel, message.getPosition())
        .forEach(unconfirmedKeys::add);
    return view;
  }

  /** While the outcome for a process is open, the message is on its way and omits that process. */
  private void addConsumers(MessageView.Builder view, Channel channel, BufferedMessage message) {
    boolean isStarting = isStarting(message);
    for (SubscriberGroup group : channel.getGroups().loadAll()) {
      MessageCursor cursor = channel.getCursor(group);
      if (!cursor.hasConsumed(message.getPosition())) {
        view.setIsLive(view.getIsLive() || cursor.getPendingSubscriberKey() != 0);
      } else if ((isStarting && message.getStartProcessIds().contains(group.getProcessId()))
          || (group.isAwaitingStart() && channel.getUnansweredMessages().isHeld(message))) {
        view.setIsLive(true);
      } else {
        view.addConsumerProcessIds(group.getProcessId());
      }
    }
  }

  private boolean isStarting(BufferedMessage message) {
    if (message.getStartProcessIds().isEmpty()) {
      return false;
    }
    execution.getState().getBudget().chargeRead();
    return execution.getPendingStarts().isPending(message.getKey());
  }
}
