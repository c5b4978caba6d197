package larkwire;

/** A tag for a stream, such as gRPC's: the client pings, and the call fails once nothing has come for this long, also in a tunnel. */
public final class MaxSilence {
    final long milliseconds;

    public MaxSilence(long milliseconds) {
        if (milliseconds <= 0) {
            throw new IllegalArgumentException("the longest silence must be above 0 ms");
        }
        this.milliseconds = milliseconds;
    }

    static Long of(okhttp3.Request request) {
        MaxSilence tag = Marks.tag(request, MaxSilence.class);
        return tag == null ? null : tag.milliseconds;
    }
}
