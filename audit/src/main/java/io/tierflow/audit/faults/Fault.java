package io.tierflow.audit.faults;

/** The faults of a local cluster. docs/audit.md describes them. */
public enum Fault {
  KILL,
  TERMINATE,
  PAUSE,
  KILL_TWO,
  KILL_DURING_PAUSE,
  KILL_ALL,
  PAUSE_ALL,
  WIPE,
  ROLL_BACK,
  WIPE_AND_KILL_ALL,
  ROLL_BACK_AND_KILL_ALL,
  DELAY_LINKS,
  CUT_LINKS,
  CUT_LINK_ONE_WAY,
  CUT_LINK_BOTH_WAYS,
  SLOW_NODE,
  STEP_CLOCKS,
  DUPLICATE,
  DUPLICATE_AT_OTHER_ADDRESS,
  RESTART_WHILE_DOWN,
  REBOOT,
  TAKEOVER,
  TAKEOVER_AND_WIPE,
  TAKEOVER_AND_ROLL_BACK,
  OVERLAPPING_OUTAGES;

  public boolean isPossible(int nodeCount) {
    return switch (this) {
      case TAKEOVER, TAKEOVER_AND_WIPE, TAKEOVER_AND_ROLL_BACK, OVERLAPPING_OUTAGES ->
          nodeCount >= 5;
      default -> true;
    };
  }

  boolean needsDiskCopy() {
    return switch (this) {
      case ROLL_BACK,
          ROLL_BACK_AND_KILL_ALL,
          DUPLICATE,
          DUPLICATE_AT_OTHER_ADDRESS,
          TAKEOVER_AND_ROLL_BACK ->
          true;
      default -> false;
    };
  }
}
