package io.tierflow.runtime;

/**
 * The finding that stored data of one group is corrupt, missing or unreadable.
 *
 * @param hasFailedRead whether a read met the damage, rather than a check in the background
 */
public record StoreDamage(String description, boolean hasFailedRead) {}
