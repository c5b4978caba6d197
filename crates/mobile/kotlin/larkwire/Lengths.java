package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.Okio;

/**
 * Keeps one call's retry from sending less than an earlier try did, where the body that leaves states no length.
 *
 * <p>An interceptor may wrap a body anew for each try, while its source can be read only once.
 */
final class Lengths {
    private static final String ADVICE = ". Send it in a new call, or give it a contentLength";

    private long least;
    private boolean isStartLost;
    /** Null while all of the call's requests are tries of one. */
    private RequestBody appsBody;
    /** From before it was read, since a body may state what its source has left. */
    private long appsLength;

    /** Some of the requests may be others than the app's, such as a token request at its URL. */
    void allowOthersBeside(RequestBody appsBody, long appsLength) {
        this.appsBody = appsBody;
        this.appsLength = appsLength;
    }

    void checkStart() throws ProtocolException {
        if (isStartLost) {
            throw new ProtocolException("an earlier try has read only the start of this upload" + ADVICE);
        }
    }

    void checkEnd(long length) throws ProtocolException {
        if (length < least && !appsBodyLasts()) {
            throw new ProtocolException("an earlier try of this upload had " + least + " bytes, and this has " + length + ADVICE);
        }
    }

    /** If the app's body still has the length that it states, a shorter request is not what was left of it. */
    private boolean appsBodyLasts() {
        long[] count = {0};
        BufferedSink counting = Okio.buffer(new ForwardingSink(Okio.blackhole()) {
            @Override
            public void write(Buffer source, long bytes) throws IOException {
                count[0] += bytes;
                super.write(source, bytes);
            }
        });
        try {
            if (appsBody == null || Eligibility.isDuplex(appsBody) || Upload.isNeededFor(appsBody)) {
                return false;
            }
            appsBody.writeTo(counting);
            counting.close();
            return count[0] == appsLength;
        } catch (IOException spent) {
            return false;
        }
    }

    /** A try has taken {@code length} bytes. It {@code losesStart} if it was cut short, and nothing has a copy. */
    void note(long length, boolean losesStart) {
        least = Math.max(least, length);
        isStartLost |= losesStart;
    }
}
