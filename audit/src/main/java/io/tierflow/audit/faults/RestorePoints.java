package io.tierflow.audit.faults;

import io.tierflow.audit.history.BackupWindow;
import java.io.IOException;
import java.util.List;

/** Provides states of the cluster from the times of its faults. */
public interface RestorePoints {
  /** Precedes each fault by a few seconds. */
  void addPoint() throws IOException, InterruptedException;

  /** Follows the last fault, and returns at most {@code maxCount} points, the newest first. */
  List<BackupWindow> finishPoints(int maxCount) throws IOException, InterruptedException;

  /** Returns the option with which {@code tierflow restore} selects the point. */
  String getRestoreOption(BackupWindow point);
}
