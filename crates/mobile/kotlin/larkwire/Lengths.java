package larkwire;

import java.net.ProtocolException;

/**
 * Keeps one call's retry from sending less than an earlier try did, where the body that leaves states no length.
 *
 * <p>An interceptor may wrap a body anew for each try, while its source can be read only once.
 */
final class Lengths {
    private static final String ADVICE = ". Send it in a new call, or give it a contentLength";

    private long least;
    private boolean isStartLost;

    void checkStart() throws ProtocolException {
        if (isStartLost) {
            throw new ProtocolException("an earlier try has read only the start of this upload" + ADVICE);
        }
    }

    void checkEnd(long length) throws ProtocolException {
        if (length < least) {
            throw new ProtocolException("an earlier try of this upload had " + least + " bytes, and this has " + length + ADVICE);
        }
    }

    /** A try has taken {@code length} bytes. It {@code losesStart} if it was cut short, and nothing has a copy. */
    void note(long length, boolean losesStart) {
        least = Math.max(least, length);
        isStartLost |= losesStart;
    }
}
