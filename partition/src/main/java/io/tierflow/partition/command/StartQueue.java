package io.tierflow.partition.command;

import java.util.ArrayDeque;

/**
 * The commands that have not started. They start in arrival order, except that the partition's own
 * tasks overtake other nodes' commands while they have had less than a quarter of the work.
 *
 * <p>Engines keep only a few tasks outstanding, so that clients never wait behind many. In arrival
 * order alone, a long queue would therefore admit only those few tasks per queue delay.
 */
public final class StartQueue {
  private static final int REQUEST_WORK_PER_TASK_WORK = 3;

  /** Commands that count no work still take time. */
  private static final int MIN_WORK = 40;

  private final ArrayDeque<Command> requests = new ArrayDeque<>();
  private final ArrayDeque<Command> tasks = new ArrayDeque<>();
  private final long maxTaskCredit;
  private long arrivalCount;

  /** The work that tasks may do ahead of earlier requests, in the units of request work. */
  private long taskCredit;

  /** {@code maxBurstWork} bounds the work for which tasks overtake after a time without any. */
  public StartQueue(long maxBurstWork) {
    maxTaskCredit = maxBurstWork * REQUEST_WORK_PER_TASK_WORK;
  }

  public void addCommand(Command command) {
    command.arrivalIndex = arrivalCount++;
    (command.isTask() ? tasks : requests).add(command);
  }

  boolean isEmpty() {
    return requests.isEmpty() && tasks.isEmpty();
  }

  public Command removeNext() {
    boolean startsTask =
        requests.isEmpty()
            || (!tasks.isEmpty()
                && (taskCredit > 0
                    || tasks.getFirst().arrivalIndex < requests.getFirst().arrivalIndex));
    return (startsTask ? tasks : requests).remove();
  }

  /** Counts one attempt of {@code command}. */
  public void recordWork(Command command, long work) {
    long chargedWork = Math.max(MIN_WORK, work);
    taskCredit += command.isTask() ? -REQUEST_WORK_PER_TASK_WORK * chargedWork : chargedWork;
    taskCredit = Math.clamp(taskCredit, -maxTaskCredit, maxTaskCredit);
  }
}
