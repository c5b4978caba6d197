package larkwire;

/** Tells an {@link UploadListener} of one request, whenever the call's thread waits for it. So it needs no thread of its own. */
final class Progress {
    private static final long PERIOD_MS = 50;

    private final BlockingCall call;
    /** Null if the request has none. */
    private final UploadListener listener;
    private long told;

    Progress(BlockingCall call, UploadListener listener) {
        this.call = call;
        this.listener = listener;
    }

    Patience during(Patience wait) {
        return listener == null ? wait : () -> {
            tell();
            return Math.min(wait.waitMs(), PERIOD_MS);
        };
    }

    /** The response's head has come. */
    void end() {
        if (listener != null) {
            tell();
        }
    }

    private void tell() {
        long uploaded = call.uploaded();
        if (uploaded > told) {
            told = uploaded;
            listener.onUploaded(uploaded);
        }
    }
}
