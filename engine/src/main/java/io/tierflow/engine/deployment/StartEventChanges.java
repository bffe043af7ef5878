package io.tierflow.engine.deployment;

import io.tierflow.engine.definition.MessageStart;
import java.util.List;
import java.util.Set;

/**
 * What an installation step has changed in the start events of the latest versions.
 *
 * @param timerProcessIds the changed processes that have, or once had, a timer start event
 * @param messageStarts the message start events of the new latest versions
 */
public record StartEventChanges(List<String> timerProcessIds, Set<MessageStart> messageStarts) {}
