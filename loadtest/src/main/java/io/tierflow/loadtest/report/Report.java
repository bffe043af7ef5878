package io.tierflow.loadtest.report;

/** The result of a command. The components of the implementing record are its JSON form. */
public interface Report {
  /** Whether the command should exit with 0. */
  boolean passed();

  String formatText();
}
