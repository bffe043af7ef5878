package io.tierflow.engine.state.instance;

/** Which step an element takes next. The order of the constants is part of the disk format. */
public enum ElementState {
  ACTIVE,
  /** Input mappings, boundary events and the behavior's start are outstanding. */
  ACTIVATING,
  /** Output mappings are outstanding. */
  COMPLETING,
  /** The end listeners and the choice of outgoing flows are outstanding. */
  LEAVING,
  /** As {@link #ENDED}, but anywhere among its siblings. Only version 0.1.0 wrote it. */
  TERMINATING,
  /** The element has completed or was terminated, and is removed after its descendants. */
  ENDED,
  /** The inputs are mapped. Boundary events and the behavior's start follow the start listeners. */
  STARTING
}
