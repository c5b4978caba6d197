//! What a client and an edge tell each other about keyed requests.
