"""The job that rq's workers run."""


def note(path: str, number: int) -> int:
    with open(path, "a") as done:
        print(number, file=done)
    return number
