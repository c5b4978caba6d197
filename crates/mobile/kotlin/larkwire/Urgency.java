package larkwire;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * A request's tag: its urgency, from 0, the most urgent, to 7. It can change while the request is open.
 *
 * <p>Many requests can share one, such as the tiles of one view of a map.
 */
public final class Urgency {
    private final Set<BlockingCall> calls = Collections.newSetFromMap(new WeakHashMap<>());
    private int level;

    public Urgency(int level) {
        set(level);
    }

    public synchronized int get() {
        return level;
    }

    /** Any thread may call it, at any time. */
    public synchronized void set(int level) {
        if (level < 0 || level > 7) {
            throw new IllegalArgumentException("the urgency is " + level + ", but must be from 0 to 7");
        }
        this.level = level;
        for (BlockingCall call : calls) {
            call.setUrgency(level);
        }
    }

    /** Has {@code call}, which was started with {@code started}, follow this. */
    synchronized void govern(BlockingCall call, int started) {
        calls.add(call);
        if (level != started) {
            call.setUrgency(level);
        }
    }
}
