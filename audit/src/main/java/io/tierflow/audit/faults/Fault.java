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
  OVERLAPPING_OUTAGES,
  ZONE_CUT,
  ZONE_LOSS_AND_RESTART,
  ZONE_WIPE;

  public boolean isPossible(int nodeCount, boolean hasZones) {
    return switch (this) {
      case TAKEOVER, TAKEOVER_AND_WIPE, TAKEOVER_AND_ROLL_BACK, OVERLAPPING_OUTAGES ->
          nodeCount >= 5;
      case ZONE_CUT, ZONE_LOSS_AND_RESTART, ZONE_WIPE -> hasZones;
      default -> true;
    };
  }

  public boolean deletesTokens() {
    return this == REBOOT || this == ZONE_LOSS_AND_RESTART || this == ZONE_WIPE;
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
