package larkwire;

import java.io.File;
import java.io.IOException;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.BufferedSink;
import okio.Okio;
import okio.Source;

/**
 * A request's body that Larkwire reads from a file itself, and so can send again at any size if its request may be repeated.
 *
 * <p>Once an interceptor has wrapped it, or where its request has a key, it is a body like any other.
 */
public final class FileBody extends RequestBody {
    private final File file;
    private final MediaType type;

    /** {@code type} may be null. */
    public FileBody(File file, MediaType type) {
        this.file = file;
        this.type = type;
    }

    String path() {
        return file.getAbsolutePath();
    }

    @Override
    public MediaType contentType() {
        return type;
    }

    @Override
    public long contentLength() {
        return file.length();
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
        try (Source source = Okio.source(file)) {
            sink.writeAll(source);
        }
    }
}
