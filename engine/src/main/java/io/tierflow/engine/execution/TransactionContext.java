package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.event.EventRecorder;
import io.tierflow.engine.execution.flow.ListedRecords;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.state.WorkflowState;

/** The lowest layer of an {@link Execution}: records, time and indexes. It runs no step. */
public interface TransactionContext {
  EngineServices getServices();

  WorkflowState getState();

  EventRecorder getEventRecorder();

  default DueTasks getDueTasks() {
    return new DueTasks(this);
  }

  default ListedRecords getListedRecords() {
    return new ListedRecords(getState());
  }

  default Transaction getTransaction() {
    return getState().getTransaction();
  }

  default long getTimeMillis() {
    return getTransaction().getTimeMillis();
  }

  default long getCalendarMillis() {
    return getTransaction().getCalendarMillis();
  }

  /** Converts a calendar time to the slot's time. */
  default long toSlotTime(long calendarMillis) {
    return SlotCommandTimes.shiftTime(calendarMillis, getTransaction().getTimeOffset().getMillis());
  }

  default void sendSlotCommand(int slot, SlotCommand.Builder command) {
    ByteString payload =
        SlotCommandTimes.shiftTimes(command.build(), -getTransaction().getTimeOffset().getMillis())
            .toByteString();
    EngineHost host = getServices().host();
    getTransaction().runAfterSuccess(() -> host.sendSlotCommand(slot, payload));
  }
}
