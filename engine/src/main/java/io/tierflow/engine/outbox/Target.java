package io.tierflow.engine.outbox;

import io.tierflow.engine.schema.OutboxRecord;

/** The commands of one kind to one partition, which share the limits of an {@link Outbox}. */
record Target(int partitionId, CommandKind commandKind) {
  /** Stands for the entries of acquired slots, which have not been read yet. */
  static final Target UNKNOWN = new Target(Integer.MIN_VALUE, CommandKind.OTHER);

  /** The answer to each kind can depend on the later kinds, which must not queue behind it. */
  enum CommandKind {
    OPEN,
    OTHER,
    CLOSE
  }

  static CommandKind getCommandKind(OutboxRecord record) {
    return switch (record.getCommand().getCommandCase()) {
      case OPEN -> CommandKind.OPEN;
      case CLOSE_AFTER_MESSAGE_KEY -> CommandKind.CLOSE;
      default -> CommandKind.OTHER;
    };
  }
}
