# A616. A refusal that rests on that note ends when etcd is emptied

**Open.**
