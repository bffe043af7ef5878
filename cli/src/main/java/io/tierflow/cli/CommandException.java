package io.tierflow.cli;

/** An expected failure of a command. The message names the cause and the corrective action. */
public class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
