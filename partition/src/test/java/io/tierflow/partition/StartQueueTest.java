package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.api.Transaction;
import io.tierflow.partition.command.Command;
import io.tierflow.partition.command.StartQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartQueueTest {
  private static final int WORK = 1_000;

  private final StartQueue queue = new StartQueue(5 * WORK);

  @Test
  void oneOutstandingTaskGetsAQuarterOfTheWorkBehindALongQueue() {
    addCommands(false, 2_000);
    addCommands(true, 1);

    int taskCount = 0;
    for (int index = 0; index < 1_000; index++) {
      Command command = runNext();
      taskCount += command.isTask() ? 1 : 0;
      addCommands(command.isTask(), 1);
    }

    assertThat(taskCount).isBetween(245, 255);
  }

  @Test
  void aBurstOfTasksOvertakesOnlyBriefly() {
    addCommands(false, 2_000);
    IntStream.range(0, 1_900).forEach(_ -> runNext());
    addCommands(true, 1_000);

    long taskCount = IntStream.range(0, 100).filter(_ -> runNext().isTask()).count();

    assertThat(taskCount).isBetween(25L, 30L);
  }

  @Test
  void requestsNeverOvertakeTasks() {
    addCommands(true, 100);
    addCommands(false, 1);

    assertThat(IntStream.range(0, 100).allMatch(_ -> runNext().isTask())).isTrue();
  }

  @Test
  void fewOutstandingRequestsGetAQuarterOfTheWorkBehindManySlotCommands() {
    addCommands(false, 20_000);
    addRequests(8);

    int requestCount = 0;
    for (int index = 0; index < 1_000; index++) {
      int count = runNext().hasCaller() ? 1 : 0;
      requestCount += count;
      addRequests(count);
    }

    assertThat(requestCount).isBetween(245, 255);
  }

  @Test
  void slotCommandsNeverOvertakeRequests() {
    addRequests(100);
    addCommands(false, 1);

    assertThat(IntStream.range(0, 100).allMatch(_ -> runNext().hasCaller())).isTrue();
  }

  private Command runNext() {
    Command command = queue.removeNext();
    queue.recordWork(command, WORK);
    return command;
  }

  private void addRequests(int count) {
    addCommands(false, true, count);
  }

  private void addCommands(boolean isTask, int count) {
    addCommands(isTask, false, count);
  }

  private void addCommands(boolean isTask, boolean hasCaller, int count) {
    for (int index = 0; index < count; index++) {
      queue.addCommand(
          new Command(0, null, 0) {
            @Override
            protected void executeCommand(Transaction transaction) {}

            @Override
            public boolean isTask() {
              return isTask;
            }

            @Override
            public boolean hasCaller() {
              return hasCaller;
            }
          });
    }
  }
}
