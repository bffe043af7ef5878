package io.tierflow.raft.api;

/** Why a node's record of a group is at least as new as the start of its process. Weakest first. */
public enum MetadataConfirmation {
  NONE,
  /** All members that the record names have sent their copies. Nodes added since may know more. */
  ALL_MEMBERS,
  /** A quorum of the control group has confirmed it. */
  CONTROL_QUORUM
}
