package io.github.latelydb.lately;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The cluster that first served a call, or a restore that has taken its place. No other may serve a call. */
final class Store {
    private final long addresses;
    /** What each address last named, which may be null. */
    private final Map<String, String> at = new HashMap<>();
    /** When each restore was first seen, as a reading of System.nanoTime. */
    private final Map<String, Long> restores = new HashMap<>();
    /** Clusters that the client has left, and tests of backups. */
    private final Set<String> barred = new HashSet<>();
    private volatile String name;

    Store(long addresses) {
        this.addresses = addresses;
    }

    /** Returns null until a cluster has served a call. */
    String name() {
        return name;
    }

    /** Takes a reply's name, or null. Moves to a restore once most addresses have that, and none has this cluster. */
    synchronized void note(String addr, String named, boolean accepted) {
        at.put(addr, named);
        if (name == null) {
            name = accepted ? named : null;
            return;
        }
        if (named != null && !named.equals(name) && !barred.contains(named) && family(named).equals(family(name))) {
            restores.putIfAbsent(named, System.nanoTime());
        }
        for (String restore : restores.keySet()) {
            if (2L * Collections.frequency(at.values(), restore) > addresses && !at.containsValue(name)) {
                barred.add(name);
                name = restore;
                restores.clear();
                return;
            }
        }
    }

    /** Notes that a cluster has done all that a try asked. A restore seen before that try began hasn't replaced it. */
    synchronized void noteWorking(String named, long since) {
        if (!restores.isEmpty() && name.equals(named)) {
            restores.forEach((restore, seen) -> {
                if (seen - since < 0) {
                    barred.add(restore);
                }
            });
            restores.keySet().removeAll(barred);
        }
    }

    /** Returns the part of a name that a cluster shares with its restores. */
    private static String family(String name) {
        return name.split("\\.", 2)[0];
    }
}
