package org.highwater.lanes;

import java.nio.file.Path;
import java.util.List;

/** A command that runs in a directory, on a number of cores that no other job uses meanwhile. */
record Job(String name, int cores, Path directory, List<String> command) {}
