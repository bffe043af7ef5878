package io.tierflow.partition.command;

import java.util.ArrayDeque;

/**
 * The commands that have not started. They start in arrival order, except that two kinds overtake
 * while they have had less than a quarter of the work:
 *
 * <ul>
 *   <li>The partition's own tasks overtake everything. Engines keep only a few outstanding, so that
 *       clients never wait behind many.
 *   <li>Requests overtake commands from other slots. Credit bounds the queued requests, but every
 *       other partition can queue a whole window of its commands.
 * </ul>
 *
 * <p>In arrival order alone, a long queue would admit only those few per queue delay.
 */
public final class StartQueue {
  private static final int OTHER_WORK_PER_OVERTAKING_WORK = 3;

  /** Commands that count no work still take time. */
  private static final int MIN_WORK = 40;

  private final ArrayDeque<Command> tasks = new ArrayDeque<>();
  private final ArrayDeque<Command> requests = new ArrayDeque<>();
  private final ArrayDeque<Command> slotCommands = new ArrayDeque<>();
  private final long maxCredit;
  private long arrivalCount;

  // The work that each kind may do ahead of earlier commands, in the units of their work.
  private long taskCredit;
  private long requestCredit;

  /** {@code maxBurstWork} bounds the work for which a kind overtakes after a time without any. */
  public StartQueue(long maxBurstWork) {
    maxCredit = maxBurstWork * OTHER_WORK_PER_OVERTAKING_WORK;
  }

  public void addCommand(Command command) {
    command.arrivalIndex = arrivalCount++;
    (command.isTask() ? tasks : command.hasCaller() ? requests : slotCommands).add(command);
  }

  boolean isEmpty() {
    return tasks.isEmpty() && requests.isEmpty() && slotCommands.isEmpty();
  }

  public Command removeNext() {
    return selectQueue(tasks, taskCredit, selectQueue(requests, requestCredit, slotCommands))
        .remove();
  }

  /** Counts one attempt of {@code command}. */
  public void recordWork(Command command, long work) {
    taskCredit = chargeWork(taskCredit, command.isTask(), work);
    if (!command.isTask()) {
      requestCredit = chargeWork(requestCredit, command.hasCaller(), work);
    }
  }

  private static ArrayDeque<Command> selectQueue(
      ArrayDeque<Command> overtaking, long credit, ArrayDeque<Command> other) {
    boolean isOvertakingFirst =
        other.isEmpty()
            || (!overtaking.isEmpty()
                && (credit > 0
                    || overtaking.getFirst().arrivalIndex < other.getFirst().arrivalIndex));
    return isOvertakingFirst ? overtaking : other;
  }

  private long chargeWork(long credit, boolean isOwnWork, long work) {
    long change = Math.max(MIN_WORK, work) * (isOwnWork ? -OTHER_WORK_PER_OVERTAKING_WORK : 1);
    return Math.clamp(credit + change, -maxCredit, maxCredit);
  }
}
