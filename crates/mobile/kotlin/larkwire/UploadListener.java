package larkwire;

/** A request's tag, which hears of its upload until the response's head has come. It is called on the call's own thread. */
public interface UploadListener {
    /** The edge has acknowledged this much of the body. That is no success, and each repeat of the request counts anew. */
    void onUploaded(long bytes);
}
