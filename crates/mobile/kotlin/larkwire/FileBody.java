package larkwire;

import java.io.File;
import java.io.IOException;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.BufferedSink;

/**
 * A request's body that Larkwire reads from a file itself, and so can send again at any size if its request may be repeated.
 *
 * <p>Once an interceptor has wrapped it, or where its request has a key, it is kept like any other body. Whoever sends it,
 * it fails short of its end if the file changes.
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
        try (FilePieces pieces = new FilePieces(path())) {
            for (byte[] piece = pieces.read(); piece != null; piece = pieces.read()) {
                sink.write(piece);
            }
        } catch (InvalidInput failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
