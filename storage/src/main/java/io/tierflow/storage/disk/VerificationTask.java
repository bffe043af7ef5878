package io.tierflow.storage.disk;

/** The verification of one file. {@code work} blocks, and reports damage to the file's owner. */
public record VerificationTask(long sizeBytes, Runnable work) {}
