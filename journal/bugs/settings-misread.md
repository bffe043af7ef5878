# Settings were misread or refused

## Found by

An independent model tester of the commands.

## Symptom

The zone `1.10` became `1.1`. An empty `data-dir` meant the working directory, `~/tf` a directory named `~`, and `advertised-host` accepted a port. `FALSE`, `no`, `failed-node-lease: off` and the variables of a Kubernetes service were refused.

## Cause

Values were parsed as YAML numbers and printed again, and these forms were not checked.

## Fix

Scalars keep their text, and the other forms are accepted or refused by name. An empty `data-dir` is refused instead of defaulted: a node that used it would otherwise start with an empty disk.

## Cost

None.

## Test

`NodeConfigTest`
