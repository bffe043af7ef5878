package io.tierflow.audit.faults;

import java.io.IOException;

/** A step that runs commands or waits. */
public interface Action {
  void run() throws IOException, InterruptedException;
}
